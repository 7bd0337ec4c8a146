# Dismissed: three offset gaps in a run that had collapsed

**How it showed.** At scale 1.4, with a retention of 20 s, `tarn load` reported three `dense` violations, all for its stock franz-go consumer. That run did not record whether the consumer had been told "out of range".

**Cause.** Retention overtook the consumer. franz-go then moves to the partition's start, and says so only in its log, as it does with Kafka. The load's own readers get the same answer, but account for it.

**How we know.** On `9d0e0e6`, `tarn load --scale 0.01 --retention 3s --duration 110s` was stopped with SIGSTOP twice, for 30 s each. It reported 21 `dense` violations, and franz-go logged `OFFSET_OUT_OF_RANGE` 21 times.
The violations that were printed were all the stock consumer's. The load's own readers check that an offset which was out of range is below the start, and found nothing.
The original run cannot be examined any more, so this shows a sufficient cause, and that it leaves no gap over.

**Can a broker skip an offset?** None was found by reading `stream/read`. A plan ends at the first piece that does not follow on, a walk returns nothing after a piece that it lacks, and only a hole with a piece of its own moves a consumer on.
`TestEveryPromiseHoldsInSimulation` checks every fetch, under faults, with a retention of 8 s in a quarter of its scenarios.

**Fix and cost.** None.
