# Forgetting idle producers without breaking deduplication

**Status:** stands.

## The problem

A retry must get its original offset for a day, through any broker. Producers restart all the time, so a day is some
100M dead (producer, partition) pairs, which cannot stay in memory. Entries carry no sequence numbers, to keep them to
a few bytes a batch. That leaves two traps.

1. A broker that has evicted a producer cannot apply another broker's entry that continues it.
2. A first batch, with sequence 0, looks the same from a new producer as from an evicted one that is retrying. Looking
   every new producer up in the store would hold up its lane for a GET, in each of hundreds of lanes.

## The options

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Look in the store while applying an entry | Puts a 100 ms GET into the conflict path, and brokers can disagree about what has expired |
| Sequence numbers in every entry | Gives the next number, but not the four batches before it |
| Evict as a step of the state machine | Every broker must then do the same I/O at the same entry |
| **A returning producer's entry repeats its whole state** | Chosen |

Applying an entry is then a pure function, and eviction is each broker's own business, so long as it evicts only
producers that have been idle for longer than the entry format says.

For the second trap, ids are handed out in rough time order, and each run of cold producers records its range of ids. A
new producer lies above them all and needs no lookup.

## A wrong first version

Idleness was first measured by the lane's time. After an outage of three minutes every producer would then have
returned at once, with about 400 bytes each in each lane: some 100 MB for the catalog, just as the cluster recovers. It is
now measured by *busy* time, in which a gap between entries counts for a second at most.
`TestAnEntryTakesAFewBytesForEachBatchEvenAfterAnOutage` holds an entry under 3 bytes a batch.

## Who checkpoints

Brokers, not compactors. A broker has the state in memory already, where a compactor would have to apply every entry a
second time. And the catalog then stays small with every compactor stopped.
