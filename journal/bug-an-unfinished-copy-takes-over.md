# Open: an unfinished copy of the bucket takes its place

**How it shows.** An independent tester of restores found it. All nodes were stopped, and the bucket was copied in the order of its names. A broker that was started after 95 of 312 objects became ready, though the copy had no event.
The original was refused from then on. Finishing the copy brought back all 4,240 events.

**Cause.** A [takeover](bug-a-copy-beside-a-node-that-cannot-mark.md) looks for the named mark and the last image, which sort before segments and table files.

**Why it is open.** Nothing was built. Such a copy is, byte for byte, a bucket that has lost objects, and that must not keep a cluster from starting. To be sure, every start would have to look for every object.
A missing object is an error, and is never skipped. The documents said that a copy takes over only with every acknowledged event, and now say what is checked.

**Test.** `TestAnUnfinishedCopyDoesNotTakeOver`, expected to fail.
