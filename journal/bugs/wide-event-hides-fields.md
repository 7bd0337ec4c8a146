# One event with thousands of keys kept the other fields of its fold from getting columns

Found by an independent tester of the tables.

**How it showed.** A plain JSON event with 5,000 keys came first in a fold. The new fields of the events after it got no column in that snapshot, however frequent they were. Their values were in `_kafka_extra`.

**Cause.** A survey remembers 2,048 members of an object, and 16,384 in all. It made room again only when over 64 rows had each brought a key of their own.

**Fix.** Beyond those bounds each row may still add 256 members, up to 32,768 in all. The most frequent fields then come first, as documented.

**Cost.** A survey can take twice the memory. With 64 or more such events in one fold, a field can still have to wait for a later one: that is the narrowing for keys that are data.

**Test.** `TestAWideEventKeepsNoFieldOfItsFoldFromAColumn`, in `internal/format/shred`.
