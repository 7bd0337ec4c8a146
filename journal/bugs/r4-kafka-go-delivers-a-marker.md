# R4: kafka-go delivered a hole's marker as an event

**How it showed.** A kafka-go reader in a hole with no event after it got a record with the key `00 00 00 01`, which nobody had produced.

**Cause.** kafka-go does not know control batches, and a marker was the only reply without an event that moved every client on.

**Fix.** kafka-go drops records below the offset that it asked for, and goes on after a batch's last offset. So it gets the marker just before that offset, in a batch
stretched over the hole. Sarama would move only one offset for such a batch, so it goes only to Fetch version 10, which is kafka-go's. kafka-go follows the stretch only if the
reply comes before its long poll ends, so it is answered at once; without that the first attempt left it in the hole.

The first fix knew kafka-go by its default client id, so under another id it could still meet a plain marker. Now every client of that version gets the hidden marker.
One that then asks for the very next offset, as Sarama can at that version, gets plain markers for the rest of its connection.

**Tests.** `TestOtherClientsGetPastHoles`, which no longer excuses kafka-go, and `TestAMarkerIsHiddenWhateverTheClientIDUntilTheClientCrawls`.

**Cost.** None in format. A client that steps by one makes one fetch more on each connection that meets a hole.
