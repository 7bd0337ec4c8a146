# A node that comes back trusts no catalog that was put back

**Status:** partly. The incarnation stands. An outside etcd is refused ([outside-etcd](outside-etcd.md)), and a restart now ends a run ([one-run](one-run.md)).

## The problem

All disks of the catalog are put back while a broker is paused or cut off. The state is newer than any that this broker has seen, so no revision gives it away. Only the bucket does.
After 2 s of silence a node did list the bucket, but only for commits of objects and for reads of a partition's end, and it gave up after a second.
Four tests showed what got through: other reads, both kinds while listings were slow, and a commit that was already on its way.

It gave up because silence is also what overload looks like. With 240 nodes, each stall of the catalog began 480 long listings, and to wait for those would have made the stall longer.

## Options

| Option | Verdict |
|---|---|
| Fail closed, each node for itself | No: 480 listings for each stall, and nothing is served until they end |
| Watch Raft's term in each reply | No. A commit cannot compare it, and each election would stop all nodes |
| Every member writes a random value at every start | No. A rolling restart would stop the cluster three times, and for as long as the bucket is away |
| Only members that start without a serving one write it | Chosen for the bundled catalog. No disk can be put back without that |
| One node checks, and its stamp clears all others | Chosen for both kinds of catalog |

## The choice

- **The bundled catalog** has `~incarnation`. Every read fetches it and every commit compares it, so time plays no part. Silence holds back only stamps, as before.
  By itself this ends the four cases, and takes the listing out of overload: after a cut of 5 s, commits wait for nothing and nobody lists.
- **An outside etcd** has no such hook. There, 2 s of silence holds back all reads, watches and commits. A commit that was on its way lands, but its node is not told that it did,
  and no other reads it. An idle node asks for a revision every 1.25 s, so that idling is no silence.
- **One check serves all.** Nobody stamps while in doubt, so any stamp that is confirmed after the doubt arose answers it. A node takes `cluster/checker` to list. If it has not stamped within 2 s, one more does.
  In virtual time, with 240 nodes and listings of 0.8 s, at most 6 listings are made in place of 480. The others read eight keys, at most twice a second after the first second, in place of their usual work.

## What it costs

- One more key in each read and one more comparison in each commit. That was not measured.
- After a restart of all members, or 2 s without an outside etcd, a node serves nothing until the bucket can be listed. If both are down at once, groups stop too.
- With an outside etcd, a put-back that took under 2 s was noticed only by revisions and stamps. So was one that brought the bundled catalog's processes back with their memory. [Broken connections now tell](bugs/a-quick-put-back-passes.md).
- A cluster that is founded under another prefix than the default is treated as on an outside etcd, until the members next start together.

## Wrong guesses

- It seemed that a commit on its way could not be helped in an outside etcd. It cannot be stopped, but it need not be shown to anybody.
- The revision of the first answer after a silence looked good enough to compare stamps with. But that answer may have waited in a socket since before the put-back. The revision must come from a read that began afterwards.
