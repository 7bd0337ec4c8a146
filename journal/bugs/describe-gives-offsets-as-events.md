# `tarn topic describe` gave offsets as events

**Who found it.** Independent testing of everyday use.

**How it showed.** It said `events 105` of a compacted topic that had six. It broke promise 54.

**Cause.** It subtracts each partition's first offset from its next, which counts holes too.

**Fix.** The line is now called `offsets`, and the help of `tarn consume --from=-N` says that it counts offsets.
The command speaks only Kafka's protocol, in which a true count takes a replay of the whole topic.

**Cost.** A script that read the line `events` must read `offsets`.

**Test.** `TestEverydayCommands`.
