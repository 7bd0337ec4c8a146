# Rolling forward gave a producer id out twice

**Found by** independent testing of the operator's tools, four times in four.

**How it showed.** A producer connected, and the catalog's disk was put back by 2 s. The next producer got the same id. Both sent the same event, both were told offset 0, and one was stored.

**Cause.** No image has the counter, since a restore begins an epoch, and that is in each id. Rolling forward came later, and keeps the epoch.

| Option | Verdict |
|---|---|
| An id waits for an image | Half a second for each new producer, and more images when thousands connect |
| The era goes into the id | An era takes 48 bits, and ids must rise for holds and cold producers to work |
| The first node to take an id in an era skips some | A put-back to just before that skip makes the next era skip to the same ids |
| **The commit that begins an era skips some** | |

**Fix.** Each era skips 2^24 ids, and ids are taken only in an era that an image has, like offsets. Without that, a second put-back to the same disk would repeat the first one's ids.

**Cost.** After a cold start a new producer waits for the era, as its first event would. An entry's first id takes up to three bytes more. An epoch has room for eight million eras.
A damaged counter is left as it is, since it must not stop the producers that have an id.

**The other counters** are in [a table](../../docs/concepts/durability.md#a-catalog-that-is-rolled-back). A group's generation is the only number that can come again, and a commit needs the member's random id too.

**Tests.** `TestACatalogThatIsPutBackRepeatsNoProducerID`, `TestNoProducerIDIsTakenInAnEraUntilAnImageHasIt`, and for the whole table on real processes `TestNoIdentityIsGivenOutTwice`.
