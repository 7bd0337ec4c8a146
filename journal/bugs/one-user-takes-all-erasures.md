# One user could shut out all erasures, or take a broker's memory with them

**How it showed.** Independent testing of the guards found three ways. A search whose body came slowly kept another user's `tarn erase` waiting for minutes. 1,900 requests for the scope of a topic of 50,000 partitions
took a broker to 4,356 MiB, against 2,560. And 4,096 orders of one user had every other user's refused for over an hour.

**Cause.** The routes stood outside the users' shares. A search took its turn before it read its body, no other route took one, and the cap on orders was for the whole cluster.

**Fix.** Every route receives its body, and then waits for one of some `fair.Slots`. Open erasures are a `limit.Kind`.

**Not chosen.** Comparing the cap in the commit. An order is in the bucket before that, and is obeyed from then on. So the orders under way can pass a cap: eight for each user and broker.

**Cost.** One user has 1,024 open erasures. Several users' searches may take half of a broker's processors, where all had a quarter. With 512 open, each order reads all their records.

**Tests.** `TestASlowBodyHoldsNoTurnAndOneUserGetsHalfOfThem` and `TestOneUserCannotTakeAllErasures`.
