# How consumers' brokers follow a band

**Status:** stands.

## The problem

Every entry of a band is an entry of its sixteen lanes. Followed lane by lane, it would be decoded sixteen times, kept sixteen times at some 600 bytes, and wake every fetch of the band.

## The choice

A band has one watch, and each entry is decoded once. A lane keeps only the entries that gave it offsets, and a fetch is woken only for its own partitions. All lanes are shown before anybody is woken, so a fetch no longer sleeps a millisecond for the rest.
A segment's bands can have several sequencers, so its GET waits up to 6 ms for their entries, and not at all in a broker that watches one band. `read/band_test.go` counts the watches, GETs and wakings. None of these was timed by itself.

A lane's sole writer used to drop its watch, since a lost commit told it of other writers. Writers no longer commit, so the watch always stays. That costs one echo of each entry, which is not decoded.
A broker's own commit can also overtake another zone's on the watch. It is then left to the watch, and if that stays silent the band is read within about a second.
