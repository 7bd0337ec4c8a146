# A long poll got events that had been deleted while it waited

The independent check of the promises got events 17 s after their DeleteRecords was confirmed, against promises 24 and 126. A fetch read the starts, and whether its topic exists, only before its wait.
It now looks again, which `TestALongPollGetsNothingThatWasDeletedMeanwhile` shows. [The account of long polls](../long-polls.md) has the fix and its cost.
