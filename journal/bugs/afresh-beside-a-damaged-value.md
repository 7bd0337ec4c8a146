# A damaged value stopped all topics when the transcript began afresh (narrowed)

**How it showed.** In a test: a user's value was damaged, the cluster was raised from level 1, and no event was acknowledged any more, though the bucket had that value.
Found by the author, as a cost of [another fix](p70-new-topic-beside-a-damaged-value.md).

**Cause.** Nothing is confirmed until the transcript has once lacked no value, and its first image looked only in the catalog.

**Fix.** The first image takes a damaged value from an older image of its epoch, if that has it at the same revision and it passes its check (`recovery/backup/borrow.go`). The damage is still reported.

**Tests.** `TestAValueThatOlderImagesHaveStopsNoTopicWhenTheTranscriptBeginsAfresh`, `TestAValueThatABackupHasStopsNoTopicWhenTheCursorIsDamagedToo` and `TestAnEarlierValueDoesNotPassForADamagedOneWhenTheTranscriptBeginsAfresh`.

**Cost.** Nothing new is stored. Beside a damaged value, the first image can be 30 s later, and its node holds older images in memory meanwhile. It looks only once.

## If no image has the value

Producers still waited then, though they go on beside the same damage while the cursor lasts. All that the lost cursor knew was that a restore can go back to a whole image.
The first image now finds that out as a restore would, for the price of reading the images once more: `TestAValueThatNoImageHasStopsNoTopicWhenTheTranscriptBeginsAfresh`.

**Still open** if the epoch has no whole image of level 4 or later: `TestAValueThatIsDamagedBeforeTheEpochsFirstImageStopsNoTopic`, expected to fail.
An event that was acknowledged then might not outlive the catalog. Not tried: a restore that goes back to an empty catalog, and carries everything over.
