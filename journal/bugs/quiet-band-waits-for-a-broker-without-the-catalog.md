# A writer found no sequencer for as long as one fault lasted

**Found by** a review of the code and by independent testing of the core, each on real processes.

**How it showed.** One broker lost the catalog, and went on answering pings. Bands that it had sequenced, and that had been idle for two minutes, took no write through any broker until the cut ended.

**The cause.** A writer replaced a sequencer only on evidence: a silent link, or `Stalled` from a tenure. An idle band has no tenure, and a Join that failed got no reply. Each state that gave no evidence was a stall without end:

| State | Also mended by |
|---|---|
| The broker that is asked has no catalog | |
| [The writer is sent round in a circle](writer-is-sent-round-between-two-brokers.md) | A redirect carries the complaint along |
| The writer's own broker has an idle tenure that was deposed, and answers with a Welcome that is too old | The writer takes it, and its offer shows the tenure that it is over |
| A redirect back to the writer's silent link was ignored, so it asked a third broker until that link closed, after 15 s. This is from reading, and fits a stall of 16 s that was seen once | The writer follows it |
| A sequencer without the catalog refuses every offer of a new era | It starts over if it cannot read the era |
| A busy sequencer wins every race for the next position | [Knocking](../knocking.md) |

**The fix** is one rule, at the writer (`ingest/progress.go`). If its oldest offer is stored and no commit comes, it *insists* at its own sequencer, which needs only the catalog to take the band.
The limit is three round trips and three uploads, as that writer has lately seen them. With a sequencer that has welcomed it, it is twice that and 3 s.
The wait is counted in ticks, and only while the writer's own era is open. The holder first gets a notice, which grows with each slow look at the catalog, and one commit ends the matter.
Every Join now gets a reply. No message between brokers has changed, so releases can be mixed. `takeover.go` holds only decisions, and takes messages and ticks.

## Every cut among four brokers

Each writer's link to each sequencer, and each broker's link to the catalog, is cut or not. Apart from names and from writers without the catalog, that makes 1,215 ways.
Each was tried with all messages lost, only replies lost, and connections refused, on a busy band and on one that is idle for 135 s. Times are simulated, and routing notices nothing.

| The longest wait of a run | Before, in a sample of 462 | After, in all 7,290 |
|---|---|---|
| Over 30 s | Nearly three in ten | None |
| Idle band, worst | The whole cut | 2.4 s |
| Busy band, worst | The whole cut | 13 s |

`go test ./internal/stream/sequence -run HoweverLinks -cut-stride 1 -timeout 0` tries them all. By default it tries one in 59.

## Overload

Two hundred brokers write ten bands for a minute. A PUT takes 0.2 to 2 s, and a call to the catalog up to 1.4 s. Routing moves every band once.

| Design | Brokers that took a band from a working sequencer |
|---|---|
| As it was | 18 (one run) |
| The rule, beside the old answer to `Stalled` | 18 (one run) |
| `Stalled` only makes the writer insist. The notice is eight times the slowest look, up to 4 s | 1 to 3, in 6 runs of 25 |
| Each slow look adds 2 s to the notice, up to 20 s | 1, in 1 run of 100, probably after two lucky looks |
| **That, and the notice begins at a third of the writer's wait** | None in 200 runs |

**A wrong guess:** that the new rule was the danger. The storm was there already: one `Stalled` deposed a sequencer even if it had committed since, and its successor stalled as it loaded.
Not built: `Stalled` as the reply to a slow Join. An outage of the whole catalog would make every broker say it.

## What it costs

- A busy sequencer that loses the catalog is replaced after 1.33 s, where it was 1.07 s. If the catalog is slow for everybody too, that can take 20 s more.
- Brokers that cannot reach each other still take a band in turns, and all its writers wait for seconds while that lasts.

**Tests.** `TestAQuietBandIsTakenFromABrokerThatHasLostTheCatalog`, `TestHoweverLinksAreCutEveryWriterThatHasTheCatalogGetsOn`, `TestABrokerThatBelievesItHasTheBandStillTakesItOver`,
`TestASequencerThatCannotLearnOfAWritersEraLetsItsWritersGo`, `TestTwoHundredOverloadedBrokersTakeNoBandFromEachOther` and `TestNoStateOfATakeoverIsADeadEnd`.
