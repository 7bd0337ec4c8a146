# Repair and restore gave up events of which the bucket had a copy

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Each case took one lost object and default flags. They broke promises 74, 75, 84 and 86.

| Lost | What happened | Cause |
|---|---|---|
| A segment that was not folded | Consumers and folds stopped. A repair called its events gone, and a restore made a hole. Its twin lay beside it | Everybody read only the copy that the entry names, and the sweep kept only that |
| A fresh table file of a busy topic | A repair called 5,600 to 12,764 events gone, with all their segments in the bucket | It looked for trimmed entries only in the transcript. That is written every 5 s, and a busy band trims sooner |

Each tool had its own list of places to look, and no list was whole.

**Fix.** `state/copies` has the places that no entry or image names, and everybody asks it.

- `ReadBlocks` turns to a segment's other copies, block by block. Consumers, folds, `live` and repairs read through it. A copy that does not answer is no proof of damage.
- A restore names a copy that is there, and the sweep keeps all copies while a table lacks one's events.
- `FindEntries` fills a lane's gaps from its checkpoint's trail, and then from the claims in the segments' trailers. Repairs use it for table files and spills, and restores for tables and producers.

`tarn check` and the scrubber still name a damaged copy that an entry names, since the operator should know that the store loses objects.

**The same mistake elsewhere.** A bucket that lacked the newest segment was refused as an old copy, though it had the twin. And a repair kept its list of trimmed entries from one attempt to the next, while more were trimmed.

**Which claims count.** A claim that was cut has offsets that another event got. An entry that is known to be committed proves the earlier claims of its term, and only those are taken.
Following each term's base backwards would find more. But once the sweep has had a short term's only claim, the one that it cut looks committed. So a term of which no catalog key, image or trail has any entry stays lost. That takes several lost objects.

**What we decided against.**

| Option | Why not |
|---|---|
| List the segment's name to find its copies | One request for seven, but a listing can be short |
| Fall back inside the store's client | It sees a missing object, but not a flipped bit |
| Claims alone, without the trail | The peak has over 10,000 trailers, and late claims are swept early |

**Cost.** None of these was measured.

- Each block that is read from the store has its checksum verified twice.
- A GET that finds a segment missing or damaged is followed by seven small ones, side by side. Brokers forget entries after 20 s, before the default sweep takes their segments, so a healthy cluster makes next to none.
- While tables lag, twins stay in the bucket, which can double the size of the backlog there.

**Tests.** `TestNoOneObjectOfABusyClusterTakesAnEventWithIt` and `TestNoOneObjectThatIsLostWithTheCatalogTakesAnEventWithIt` remove each object in turn.
`TestALostFileIsMadeFromWhateverIsLeftOfItsSegmentsAndEntries` removes several, and `TestAClaimThatWasCutGivesARepairNoEvent` guards the proof.
See also `TestASegmentsTwinOutlivesTheSweepAndStandsInForIt` and `TestConsumersAndARestoreTakeALostSegmentFromItsTwin`.

Older tests that need a real loss had destroyed one copy, or a spill without its claims, and so had expected this bug. They now destroy the rest too, as does `tarn-lab chaos` when it damages a segment for good.
