# Groups were listed twice when a broker left (narrowed)

**How it showed.** The independent check of the promises saw it after a broker's pause.

**Cause.** For ten seconds, [both the old senior and its successor](../listing-groups.md) list all groups. librdkafka and kafka-python keep the repeats.

**Fix.** The old senior cannot know whether a client asked the successor before or after that took over, so both "all" and "none" can be wrong.
It now gives `COORDINATOR_LOAD_IN_PROGRESS` to every client that names itself, unless that is known to remove repeats.

**Test.** `TestAClientThatKeepsRepeatsIsToldOfAHandoverAndGetsNoGroupTwice`. It runs no stock client.

**Cost.** Those clients report an error for that broker, for ten seconds at most.

A client whose `ApiVersions` has no name, such as kafka-go, now gets that error too: `TestKafkaGoIsToldOfAHandoverAndGetsNoGroupTwice`.

**Still open.** A connection without `ApiVersions` gets both lists, since it may be a Sarama or franz-go that copes. Its request is the same whether it asked the successor before or after that took over,
so to answer "none" would fail `TestNoGroupIsLeftOutOfAListingThatSpansAHandover`. The senior that dies between a knock and its own answer is open too.
