# OffsetDelete removed a live group's offsets

**How it showed.** A classic member with empty metadata committed 7. OffsetDelete succeeded, where Kafka answers `GROUP_SUBSCRIBED_TO_TOPIC`.

**Cause.** A subscription that could not be read counted as one to nothing. **Fix** (in 2c366c1). It counts as one to every topic.

**Test.** `TestGroupAnswersAreKafkas`, "delete offsets that it may be using". **Cost.** None.
