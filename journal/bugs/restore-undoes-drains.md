# A restore undid every drain

**How it showed.** Found by an independent tester of the operator's tools. A broker and a compactor were drained, and the catalog was lost and restored. Both had their full share of work again, and nothing said so.

**Cause.** All keys under `health/` counted as hints, which images leave out. But a drain is an operator's decision, and cannot be computed again.

**Fix.** From format level 3 every image lists the keys of drains, and a restore takes them from the newest. They have no value, so none can be damaged or lacking, and one from before the upgrade needs no rewriting.

**Cost.** Two more ranges in each read of an image. A drain is confirmed without waiting for the transcript, so one of the last second can be lost.

**Tests.** `TestDrainsOutliveTheCatalog`, `TestADrainFromBeforeTheUpgradeOutlivesTheCatalog` and `TestAnUndrainOutlivesTheCatalog`, in `internal/recovery/restore`. The first two fail without the fix.

## Still open

At level 2 a node of `ea5e78b` may write the newest image, or run the restore, and it knows no drains. So images stay as that release makes them, and the account says to drain again: `TestAtLevelTwoDrainsOutliveTheCatalog`.
