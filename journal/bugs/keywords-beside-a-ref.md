# Keywords beside a `$ref` counted in draft 7

**Found by** independent testing of the guards, with random pairs of schemas against a validator. A version that made such a `maxLength` count passed `BACKWARD`, which broke promise 33.

**Cause.** The comparison joined a node with its target in every draft.

**Fix.** Up to draft 7, a node with a `$ref` loses its other keywords once all pointers are resolved. For a schema that names no draft, some validators assume 7 and some the newest, so a change must pass under both readings.

**Cost.** Such a schema is built and compared twice, and some changes that passed are now refused.

**Missed at first.** Keywords such as `not` are compared by their spelling, which a change of draft leaves alone. Independent testing of the fix found that. Two nodes of which only one has lost keywords now differ.

**Tests.** `TestKeywordsBesideARefDoNotCountInDraft7` and `TestAChangeOfDraftCountsUnderAnOpaqueKeyword`.
