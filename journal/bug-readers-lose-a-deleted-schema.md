# A topic's readers lost a schema that was deleted permanently

**Found by** independent testing of the guards. On a secured cluster its id gave 404, though the topic's events still carried it. It broke promise 32.

**Cause.** The right to an id followed only from a subject's versions.

**Fix.** It also follows from the subject's retired ids, for as long as its topic exists. Those were kept only for `<topic>-value`, and now are for every subject that is named after a topic.

**Cost.** Such a subject keeps its key in the catalog, and while its topic exists, `tarn limits free-schemas` frees its schemas only with `--subjects`. Keys' schemas that were deleted earlier stay hidden.

**Test.** `TestAReaderStillGetsAPermanentlyDeletedSchemaByItsID`.

**Still open.** A subject that is named after no topic leaves no trace. Nothing would tell when to drop one, so permanent deletion would never give its room back. That was not built.
