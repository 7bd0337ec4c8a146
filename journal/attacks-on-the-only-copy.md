# Attacks on what can destroy the only copy

**Status:** a record of runs.

A repair, an accepted loss, a backfill, a trim and the sweep each replace or delete events. They had been tested with kills and stalls at each write, but not
with a store whose error is wrong, and not all at once.

- `TestOneWrongErrorAtAnyRequestLosesNothing` fails each request of a repair in turn with "not found", under `--accept-loss`.
  Just the events that cannot be derived may be lost.
- `TestNoEventIsLostToWrongErrorsKillsAndPausesAcrossAnUpgrade` raises the format level under doubled compactors that are killed and stalled, with a grace of five seconds.
  They fold, backfill, trim, scrub and sweep, beside repairs that may accept a loss and are killed at random. All of them get wrong errors. No hole may appear.

Neither found a loss. They keep to three kinds of damage and three seeds. Nine kinds and 24 seeds were run once.
