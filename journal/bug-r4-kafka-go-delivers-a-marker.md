# R4: kafka-go delivered a hole's marker as an event

**How it showed.** A kafka-go reader in a hole with no event after it got a record with the key `00 00 00 01`, which nobody had produced.

**Cause.** kafka-go does not know control batches, and a marker was the only reply without an event that moved every client on.

**Fix.** kafka-go drops records below the offset that it asked for, and goes on after a batch's last offset. So it gets the marker just before that offset, in a batch
stretched over the hole. Sarama would move only one offset for such a batch, so it goes only to Fetch version 10, which is kafka-go's. kafka-go follows the stretch only if the
reply comes before its long poll ends, so it is answered at once; without that the first attempt left it in the hole.

**What is left.** The quick answer needs `kafka-go` in the client id, as the default has. Under another id a trailing hole shows nothing either, but a hole with
events behind it that the broker cannot find within one fetch still gets a plain marker.

**Test.** `TestOtherClientsGetPastHoles`, which no longer excuses kafka-go.

**Cost.** None in format or speed.
