# Open: a user who may only write can test a guess at a stored event

**How it shows.** A retry is [compared with what is stored](bug-k1-false-retries.md), so its answer says whether the events are the same. There are two ways to ask:

- With another's producer id and one of its last five sequence numbers. Key, value and headers must be right.
- With an [old retry](bug-w9-sixth-batch.md) of one's own, which is looked for among everybody's events. The timestamp must be right too, but ListOffsets tells timestamps to whoever may write.

Only a whole event can be confirmed, and only in a topic that the user may write.

**Why it is open.** Stored events do not say whose they are. No fix was built.

| Option | Why not |
|---|---|
| Mix the user into a batch's [fingerprint](bug-used-numbers.md), and compare only if that matches | Closes the first way, but not the second, since older batches have none |
| Do not search for a user without Read | Most producers have none. Java would again be told that a stored event had timed out, which is the worse bug |
| Give both outcomes the same answer | A refusal stops true retries, an acknowledgement loses events, and storing only the wrong guess shows in the partition's end |
| Limit a user's wrong guesses | Slows a search but hides no single answer, and one faulty KafkaJS producer would hold up the retries of all that share its user |

The second way reaches nearly all that the first does, so closing the first alone gains next to nothing. And no rule can close the second with what is stored:

1. Two producers send one event each, "yes" and "no", with one timestamp, and then six more batches each. The entries are folded and trimmed.
2. What is left is the same whichever of them said "yes".
3. One now sends "yes" with its first number. If it was its own, that is a true retry, and must be acknowledged. So it is acknowledged if it was the other's.
4. Had both said "no", it would not be stored, and must not be acknowledged. So the answer tells what the other said.

The only way out is to leave all such retries in doubt, which is the second option above. A whole fix is possible for new events, with a new stored form: each batch's producer, kept for a day beside its events. It is not built.

**Tests.** `TestAWriterCannotCheckAGuessOfAnotherProducersEvent` and `TestARetryTellsNothingOfAnotherProducersEvents`, one for each way, are expected to fail.
