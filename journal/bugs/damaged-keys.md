# Damaged keys deleted offsets and stopped writes, and no tool saw them

**Found by** independent review of the code, and then shown with one flipped bit on stock etcd's disk.

| Key | How it showed | Cause |
|---|---|---|
| `cluster/generation` | Groups lost offsets that were a minute old | It is the clock, and had no checksum |
| `cluster/horizon` | No write for twelve days | Likewise |
| `cluster/upgrade` | Offsets began again at 0 | A damaged record counted as done |
| `producer-ids` | No idempotent producer could start | Nothing else knew the number |
| An entry, a checkpoint | The band took no write, or was never trimmed. In an upgrade's pause, nobody could serve | Nothing put them back |

`tarn check` and `tarn repair` each had a list of the keys that they looked at.

**Fix.** Both now go through the one registry of key families, without which a key cannot be committed. A value that fails its check is replaced by the first of these:

1. What the catalog itself knows. The generation, the horizon, the counter and the upgrade's record are stored twice in each commit, and nodes use the sound one. The identity comes from the bucket's marks.
2. The same write in an image, or for an entry its claim. Brokers do that by themselves for a band, and so does the upgrade.
3. A new value, if any will do, or none, for a hint.

| Option | Why not |
|---|---|
| Compare the generation with `horizon-checked` | Images could not check a value by itself, and `cluster/kept` has no such copy |
| Take the counter or the generation from an image | Both change faster than images are stored |
| Correct single bits by the CRC | Worse damage to a large value would now and then be "corrected" to a wrong one |
| A damaged record counts as paused | Repeating an old upgrade's steps would change tables' retention |

Those were argued, not built.

**What we got wrong.** An entry that is put back has a new revision. The next node to start took it for the newest commit, missed its swept segment, and refused the bucket.
A backup stores some entries without their producers, so the right key and revision do not make it the same value.

**Found on the way.** An upgrade from level 4 dropped the record of the last one: its `KeepID`, and its steps if it had been killed in its pause.

**Cost.** Format level 5. One more key in each commit that takes producer ids, and two more in the read after a conflict. A check and a repair read the whole catalog.

**Still needs a restore:** a value that is damaged before the bucket has it, both copies of the counter, or generation and horizon at once. Damage that a bare generation took before its upgrade stays unseen.

**Tests.** `TestEveryKindOfDamagedKeyIsNamedAndMended` and `TestNoKindOfDamagedKeyLosesAnything` take their 40 kinds from a simulated cluster's catalog. Beside them are `TestNoFlippedBitMovesTheFenceOrStopsAWrite`,
`TestADamagedRecordOfAnUpgradeLosesNoEvent`, `TestABandIsTrimmedThoughOneLanesCheckpointKeyIsDamaged`, `TestADamagedEntryThatNoImageHasIsTakenFromItsClaim` and `TestAnUpgradeTakesOverFromOneThatTheLastReleaseLeftUnfinished`.
