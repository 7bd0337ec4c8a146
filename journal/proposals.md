# Many folders, one committer

**Status:** stands.

## The problem

A large table is folded by many compactors: Larkfield's `app_events` has 25 bands, and each makes a file every 2.5 s. But an Iceberg table has
one line of snapshots, and each is written from the one before. Ten files a second, from many machines, must get into that line.

## Options

This was settled before the first compactor (420c31d), so the first three were argued and not built.

- **Each folder commits its own files,** and tries again if it loses, as Iceberg's writers usually do. A commit of that table moves 1.2 to 1.5 MiB
  in 7 to 10 requests ([simulated](runs-other.md#after-seven-days-simulated)), and a commit takes about 0.25 s when all is well
  ([fold-pace.md](fold-pace.md)). So at most four a second could succeed where ten are needed, and each loser would upload again. At ten a
  second, the 2,048 snapshots that a table keeps would also cover under four minutes.
- **One compactor for each table.** There is nothing to gather, but a table could then be no busier than one machine can fold. At about 150,000
  events/s a core that table needs four cores, and twice that to catch up.
- **Folders send their files to an elected committer.** It spares the catalog one key for each file. But compactors would need ports, and
  the committer fencing. Its death would lose the work in its memory, and the sweep and `live` would have to ask it which files exist.
- **Folders write each file's description to the catalog, as a proposal.** One compactor, chosen by [a hint](assigning-bands.md), takes
  all that continue the table and publishes them with one compare-and-swap, at most once in 3 s.

We took the last. A proposal says where in each lane it starts, so it can be judged with no knowledge of who wrote it: it starts exactly where
the table ends, or it is dropped. Having one committer only avoids conflicts, and two are safe
(`TestCompactorsWithTheSameLanesCommitEachEventOnce`). Three more things come from proposals being in the catalog:

- A band's new owner carries on from the old one's proposals, and a folder does not wait for a commit.
- The sweep sees a proposed file as named, by the same read that shows it everything else.
- `live` uses proposed files, and in the runs that kept up brokers folded about 40% fewer rows ([union-reads.md](union-reads.md)).

## What it came to

With 40 compactors at 1.5M events/s, tables lagged by 11.3 s at most, with 49 new files a second (18e663c, ten minutes, one run). When a
machine of four compactors was killed, the lag was 9.9 s at most ([benchmarks-fleet.md](runs-fleet.md)).

The price is a second wait in the lag. A committer looks for others' proposals once a second, since a watch would send every proposal to every
compactor. And a table that cannot commit would fill the catalog, so a band stops folding it at 16 waiting files.

## What went wrong around it

- Merges took the turn of new events, and so did a round's first file ([fold-pace.md](fold-pace.md#two-things-that-took-the-commits-turn)).
- A compactor that took over a table judged the 3 s by the last snapshot's date, which during catch-up lies in the past. It now goes by the
  catalog's revisions (d225dc8).
- A large merged file could take so long to upload that the [sweep's horizon](sweep-fence.md) refused it. A commit now compares the proposal
  itself, which keeps the file from the sweep for as long as it stands (e1f9857).
