# Slow consumers took a broker past its memory, without bound

**Who found it.** Independent testing of the guards.

**How it showed.** A quiet topic shared a lane with one that took 40 MB/s. Nineteen consumers each read one reply at 20 kB/s. The replies had 117 MiB in all, and the broker reached 3,263 MiB of 2,560, against promise 47.

**Cause.** A reply is written from where its batches lie, in blocks that have all the lane's topics. It was charged for its own bytes, and kept the whole blocks long after the cache had evicted them.

**Options.** Copying every reply would cost all consumers a pass over their bytes. Charging the blocks would count one block once for each consumer, and hold back healthy ones. Neither was built.

**Fix.** A reply that the socket has not taken within half a second copies its rest, and lets go of the blocks (`Encoder.Detach`). It then holds no more than it is charged for.
Under TLS one record can block for a minute, so a timer does it there. With 26 such consumers the broker now peaks at 1,446 MiB.

**Cost.** None for a prompt consumer without TLS. A slow one costs one copy. Under TLS, all bytes now pass through the 16 KiB buffer of a record, where large pieces used to skip it. That cost has not been measured.
For that half second, replies can still keep blocks that the cache has evicted.

**Test.** `TestReplyToASlowConsumerKeepsNoBlockAlive`, with TLS and without.
