# A topic's readers lost a schema that was deleted permanently

**Found by** independent testing of the guards. On a secured cluster its id gave 404, though the topic's events still carried it. It broke promise 32.

**Cause.** The right to an id followed only from a subject's versions.

**Fix.** It also follows from the subject's retired ids, for as long as its topic exists. Those were kept only for `<topic>-value`, and now are for every subject that is named after a topic.

**Cost.** Such a subject keeps its key in the catalog, and while its topic exists, `tarn limits free-schemas` frees its schemas only with `--subjects`. Keys' schemas that were deleted earlier stay hidden.

**Test.** `TestAReaderStillGetsAPermanentlyDeletedSchemaByItsID`.

**Subjects of no topic** were left out at first, since nothing told when to drop their trace. But the schema itself stays until `tarn limits free-schemas`, so the trace now stays exactly as long, and that command removes both.
It costs the subject's 2 KiB of its owner's share until then. `TestAReaderStillGetsThePermanentlyDeletedSchemaOfASharedSubject` shows it.
