# A deletion mark made a restore drop a living topic

**How it showed.** Independent testing of [the marks](restore-and-deleted-topics.md) found it. One restore from a file brought a deleted topic back. A second, from a file older than the topic, did not make it again.

**Cause.** The mark was kept with the files, and any mark was obeyed.

**Fix.** A mark is void if a later restore's fork has the topic. That costs nothing.

**Test.** `TestADeletedTopicThatARestoreHasBroughtBackOutlivesTheNext`.
