# The guide to moving left out topics, partitions and groups that were under ten minutes old

**Who found it.** Independent testing of clients and connectors.

**How it showed.** Kafka got a topic and a partition shortly before the switch. The guide's test passed with 200 of 400 events on Tarn.

**Cause.** MirrorMaker looks for new topics and groups every ten minutes, and [the test never looked at Kafka](../compare-before-switching.md).

**Fix.** The guide has it look every five seconds, and `tarn compare` names what is missing.

**Cost.** MirrorMaker lists both clusters' topics, and the old one's groups, that often.

**Test.** `TestTheGuideSaysToSwitchOnlyOnceEverythingIsOnTarn`, in `test/estate`.
