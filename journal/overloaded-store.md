# What to do with a request that has waited eight seconds

**Status:** partly. The rule stands. The limit on requests that it lacked came with [slow-store](slow-store.md).

## The problem

On a machine that had lost most of its CPU, `TestEveryPromiseHoldsUnderFaultsOnMotoAndStandAloneEtcd` broke `recovers`: long after the
faults had ended, tables were 204 s behind and loads timed out. Was moto just slow, or did Tarn keep it so?

We let moto run for 20 ms in every 100, on busy cores. It then held up to 742 requests at once, most of them abandoned. An attempt was
dropped after 8 s and sent again. Once the store's queue is longer than that, every attempt is dropped before its turn, the store still
does the work, and the retry joins the back of the queue. Hedges had a budget against this. These retries had none.

## Options

`TestAStoreWithALongQueueStillGetsWorkDone` has 300 callers on a store that serves 20 requests a second, in virtual time. The other columns
are the fault test with the starved moto, as pairs side by side on a busy machine. They are single runs, and noisy.

| Replace an overdue attempt | Store's work that is of use | `recovers` violations | Retries for 100 calls |
|---|---|---|---|
| Always | 1% | 50, 48 (stopped in its audit), 1 | 53, 64, 102 |
| If others succeed within 8 s, or else one a second | 83% | 8, 2 | 26, 43 |
| **If others succeed within 2 s, or else one a second** | **83%** | **0** | **22** |

The last run of the first row was beside the run of the third. An earlier run of the first row, alone, passed with a lag of 125 s.

## The choice

A quick answer to somebody else shows that there is no queue, so an overdue attempt is lost and should be replaced. Without that evidence
it is left to run until the call's own deadline. One replacement a second is free, and each quick success pays for four, so 2,000 calls whose
connections all died are done within two seconds of becoming overdue (`TestCallsWhoseConnectionsAllDiedSoonGetNewOnes`).

## What is left

Nothing limits a node's requests by how fast the store is. With a queue of over 30 s calls still fail. And a commit whose uploads take longer
than the sweep's horizon trails (20 s in this test, at most 45 s) is refused, and starts again. Both cost time and no data, and tables did catch up
in every run that we let finish. A limit that adapts to the store's latency would cure both. That came later: see [slow-store](slow-store.md).

## Wrong guesses

- We first took any success within 8 s for evidence. moto shares its time among all requests, so the cheap ones got through and kept
  paying for replacements.
