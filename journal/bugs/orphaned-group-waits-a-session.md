# A consumer that came back late waited a whole session for its old self

**How it showed.** With its coordinator killed, a KafkaJS consumer read again after 95 s, of the 120 that `TestClientsCarryOnThroughAKilledBroker` allows.

**Cause.** KafkaJS tries a dead coordinator six times, and waits 5 s for its idle fetchers each time. It has idle ones since it is [shown one leader](k1-false-retries.md).
After about 50 s it starts over as a new member. Only that request made the next coordinator load the group, so the old member's session of 30 s began then.

**Fix.** Twenty seconds after a broker has gone, the others load the groups that have members and are now theirs (`stream/group/expire.go`).
They do not do so at once, because members may still be waiting for a broker that is only paused.

**Test.** `TestSessionsRunAfterACoordinatorsDeathThoughNobodyAsks`. In six runs of the first case on a busy machine the wait was 48 to 56 s.

**Cost.** Each broker reads the heads of all groups once after a broker has gone. If none of a group's members reaches the next coordinator within 20 s and a session,
they are dropped and must join again. Before, they had until the next patrol, up to ten minutes, and a session.
