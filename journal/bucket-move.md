# A copy of the bucket is used only when somebody asks

**Status:** stands.

## The problem

A node that started while no other answered made its own bucket the cluster's. That is every cold start, so it could not ask
for much: the newest mark, the newest image, and either `zz-end` or the last named object. Two tests showed copies that passed and
then had the original refused: one copied in another order than by name, and one that lacked an event which was committed but not yet acknowledged.
Each guess at "is this copy finished?" had been added for one case, and each had to let a bucket with one lost object start.

## Options

None has numbers: they differ in what they can tell apart, and none is on a hot path.

| Option | Verdict |
|---|---|
| Find every named object at each cold start | No. One lost segment would keep the whole cluster down, and a start would list the whole bucket |
| Remember the `Last-Modified` of the named mark, which a copy through the S3 API changes | No, by argument. It would catch a copy at the same address. But replication keeps that time, and a hedged PUT that lands late changes it, so a sound bucket could be refused |
| Remember the addresses at which the bucket is known to be | Chosen. A finished copy differs from the original in nothing else |

## The choice

`cluster/addresses` lists them. The first node writes its own. Another address is added when a running node's fresh mark appears there, so proxies
and several endpoints need no setting. At any other address a node waits, and says to run `tarn move`.

That command runs the audit of `tarn check --depth names` on the copy, stores a backup there, and then names a fresh mark in one transaction. The transaction
compares that no entry, checkpoint, root, proposal or cursor was written since the audit began, so it does not matter whether the nodes were really stopped.
A paused node is fenced by `cluster/takeover`, as before.

Gone: `zz-end`, the search for the last named object, the state of an unvouched node, and the checks before a takeover.

## What it costs

- A store that gets a new address while all nodes are down needs `tarn move` once. `tarn up` gives its own store a fixed alias, so other ports are no move.
- A copy behind the original's own address is taken for the original, if it has the newest mark and image. `zz-end` caught that for a copy in the order of names.
  No event is lost by it: the missing objects fail loudly until they arrive. It is a known issue.
- After an upgrade or a restore no address is known, and the first node's is believed. The tool's own address would not do, since an operator's machine often reaches the store another way.

An address ignores case, the scheme, a final slash and the scheme's default port, and one known endpoint among several is enough. Another name for the same host is a new address.

## A wrong guess

Accepting a restore now rewrites `cluster/takeover`, to fence nodes that started on a copy meanwhile. A node of the old epoch then took its failed commit for a move,
and reported a mismatch where a conflict was promised. The commit now looks at the identity as well.
