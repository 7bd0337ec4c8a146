# Holes that had expired counted as events that a group had missed

**How it showed.** A review of [the fix for lag in time](lag-and-searches-count-aborted-events.md) found it. librdkafka commits no offset for a partition's aborted last transaction. Once retention had passed that, `tarn group` said "expired unread", and `TarnGroupNearRetention` fired.

**Cause.** The files that knew the holes were gone, and the meter counted all offsets up to the start.

**Fix.** When a start is raised past a partition's last event in the table, the starts record how many holes lie right before it. The meter leaves those out.

**Not chosen.** The meter's memory of its searches, which a restart loses. Counting at every expiry, which would read a page group for each busy partition that has aborts.

**Cost.** Starts have version 3, which is written only if there is such a count. Each commit that raises a start looks for holes in the index. Where the last file has both events and holes, it reads the footer and the last page groups, for five seconds at most.

**What is left.** The count is zero, as before, if that read fails, if a repair writes the starts again, or if later events were in the table when the holes expired.

**Test.** `TestHolesThatHaveExpiredAreNotCountedAsUnreadEvents`.
