# A7: a lane's move stalled some franz-go producers for up to 5 s

**How it showed.** A few partitions waited 4.8 s, with no fault.

**Cause.** A broker announces a move by refusing one partition. franz-go holds that one back until it has new metadata, and asks only once in five seconds.

**Fix.** `2c366c1` had it: [franz-go is told 5.3 s after the move](../moving-clients.md#when-to-tell), and is served meanwhile.

**Test.** `TestASurgeRecruitsSparesAndNoProducerNotices`, in the simulation. **Cost.** Its batches are relayed for a few seconds.
