# P16: Kafka's harmless topic settings were refused

**How it showed.** A topic with `segment.index.bytes=10485760`, which is Kafka's default, got `INVALID_CONFIG`. So did 22 other settings that come with a definition copied from Kafka. Those that were accepted took any value, such as `segment.bytes=banana`.

**Cause.** Tarn knew only eight of the settings that mean nothing on an object store, and checked none.

**Fix.** It knows the rest, and checks that each value is of its kind. `message.timestamp.*.max.ms` would mean something, and Tarn does not check timestamps, so those take only Kafka's defaults.
Kafka 4's default for `after` is an hour: it is accepted, and a later timestamp is still not refused.

**Tests.** `TestADefinitionWithAllOfKafkasDefaultsIsAccepted` and `TestWhatCannotBeHonouredIsRefused`, in `internal/state/topic`.

**Cost.** The new settings need format level 2, since an older broker could not change a topic that has one. They are described only if set or asked for by name, which keeps replies as small as they were.

**What the fix broke.** A topic to which `0abc5be` had given `segment.bytes=1GB` could no longer have its retention changed. Only values that change are checked now.
Test: `TestAValueThatIsNoLongerAcceptedDoesNotBlockOtherChanges`.
