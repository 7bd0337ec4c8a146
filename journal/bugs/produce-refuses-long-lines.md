# `tarn produce` refused any line of over 1 MB, and blamed the server

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A file had one line of 2 MB, for a topic that allows 8 MB. The command failed without naming the line, and said that 27,025 events were known to be saved, when 82,614 were. Once, lines after the long one were saved too.

**Cause.** It left the Kafka client's limit on a batch at its default, and stopped waiting at the first error.

**Fix.** It takes the limit from the topic, and measures each line before sending it. At a line that is too long it saves all before, sends none after, and names the line.

**What the first fix broke.** Independent testing of it found that a user who may only write could no longer produce, since the refusal to show the settings ended the command. It also left too much room for framing, and refused lines that fit.
`TestEverydayCommandsProduceForAUserWhoMayOnlyWriteAndUpToTheLimit` shows both.

**Cost.** One more connection at its start. A user who may not see the topic's settings gets the default limit.

**Test.** `TestProduceTakesLinesAsLongAsItsTopicAllowsAndNamesALongerOne`, in `test`.
