# Writing a topic's settings back gave its table a retention of its own

**How it showed.** An independent tester of Kafka clients suspected it, and the test below confirmed it. AlterConfigs replaces all settings, so a client describes them, changes one, and writes all back.
Raising `retention.ms` that way was refused. Any other change left the topic with a `table.retention.ms`, so DeleteRecords and a lower `retention.ms` no longer reached the table. A topic that was created from another's description had one too.

**Cause.** Where `table.retention.ms` was not set, it was described with the value of `retention.ms`. But setting it to that value means something else than leaving it out.

**Fix.** It is described as empty, and setting it to empty removes it. Nothing new is stored.

**Cost.** A tool sees no number there. During an upgrade, an older broker refuses the empty value, and still describes a number.
A topic that got the setting in this way keeps it, since nothing tells it from one that chose it: delete the setting.

**Test.** `TestSettingsThatAreWrittenBackLeaveTheTableFollowingTheStream`, in `internal/api/kafka`. It fails without the fix.
