# C3: one damaged database kept the catalog down after a power cut

**How it showed.** All three members restarted, and one had a zeroed page or a short file. It crashed 302 times in 45 s, and the two others waited for it.

**Cause.** The member opened its database with bbolt to inspect it, and bbolt panics on a goroutine that nothing can guard.

**Fix.** `2c366c1` had made it: a database is verified by our own reader of bbolt's pages before anything opens it ([member-damage.md](../member-damage.md)). A disk that fails counts as lost, and takes a copy.
The first case, with a zeroed page, passes.

**Test.** `TestTheFreshestDiskIsNotCopiedIfItIsDamaged` in `internal/node/catalog`, which now also has a zeroed and an emptied file.

**A neighbour.** The freshest member must start etcd to give a copy. With an emptied database it no longer counts as the freshest. With a full disk it does, and the others wait until it has room.
That costs time only, and going on without it could lose a write: see [A4](a4-one-paused-one-restarted.md).

**Cost.** Each start reads the whole database once more.
