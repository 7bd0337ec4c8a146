# Nothing moves for the burst of a lost zone's clients

**Status:** stands.

**The problem.** At the peak on separate machines, a zone was cut off for a minute. The deciders then swapped a seat about every 2 s for two minutes, and split 16 cells into 41.
Their logs showed two causes.

- **Half a minute after the cut,** nine seats were swapped for `cpu` in two seconds, and 16 cells became 24. That fits the zone's clients timing out, and bringing all that they had held back. No backlog was declared, which takes two thirds of the seats.
- **Most later swaps were for `consumers`,** at up to 14 s against 0.5 to 2.4. The rule asks only for lag on a noisy machine, many machines there were noisy, and each successor inherited the lag.

## Decisions

The evidence is that run's log, the simulation of 200 brokers, and real Meters in virtual time. **It has not been run at full size since.**

| Question | Options, and what we chose |
|---|---|
| Whose lag is it? | A seat can add a second a second at most. **So a leap of 3 s, or what a successor finds in its first 8 s, was brought along,** and convicts nobody until all are on time or it has grown by 5 s. Ignoring lags over 4 s was argued: a draining consumer passes through the smaller ones too |
| When to hold | A backlog from a third of the seats would keep a sick zone its seats. Holding while many seats have consumers that are behind would let one slow application stop all swaps. Holding while the zone is away would leave overloaded seats without help for hours. All argued. **90 s from each loss or return,** the longest default timeout and half a minute |
| Who remembers | The first decider's zone was the one that was lost, so the moment is stored with the cells |
| Splits | The hold is a stall, so nothing is learned from it. Seats that stay overloaded are split two minutes after the change |

## Costs, and what is left

- For those 90 s a slow seat stays, unless it keeps being stopped or has a far slower way to the store.
- The hold does not shorten the burst itself.
- After a backlog of the catalog, four seats were swapped in ten seconds: two for `consumers`, which this should end, and two for `cpu` and `pauses`, which it does not.
- In the rolling restart that followed, more seats were swapped for a `cpu` of about 50 ms against 5. We did not look into those.
