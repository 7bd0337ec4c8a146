# librdkafka before 2.6.1 was told that its right password was wrong

**How it showed.** Independent testing of a secured cluster found it, with Debian's kcat.

**Cause.** That client puts its own nonce once more before the whole one, as its change log says. The SCRAM library wants the two nonces equal.

**Fix.** Tarn checks the client's last message itself, and takes exactly that one other form. Mending the message for the library would not work, since the proof is of the text as it was sent.
The proof covers the server's fresh challenge in both forms.

**Tests.** `TestAnOldLibrdkafkaLogsInBySCRAM`, with kcat, and `TestSCRAMTakesOnlyTheRightProofOfItsOwnChallenge`.

**Cost.** Thirty lines of RFC 5802 that were a library's.
