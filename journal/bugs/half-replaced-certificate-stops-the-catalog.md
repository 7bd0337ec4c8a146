# A certificate that was renewed without its key stopped the catalog

**Found by** independent testing of clients and connectors. Three members had their certificate's file replaced, and not the key's. Each logged that it kept the old pair.
A member that was then paused never rejoined, and after a second one's pause nothing was acknowledged. The script showed it in two runs of three.

**Cause.** Raft's transport is etcd's, and was given the files' paths. It read them at each handshake, past `certs.Source`, so every new connection failed.

**Fix.** `raftTLS` replaces the function with which etcd parses the files by one that returns the source's pair. The paths are the null device, so a missing file does no harm either.

Two other ways were weighed, and not built. A dialer like `sealDials` comes too late: `NewServer` makes the transports and dials with them before it returns.
A private copy of the last good pair would put the key on the data disk, and fail when that is full.

**Cost.** One more private field of etcd is used. If an upgrade removes it, the test fails, and a secured member refuses to start. A new CA still needs a restart.

**Test.** `TestRaftCallsWithTheLastGoodCertificate` shakes hands through etcd's own transport with a mismatched key, with none, and with the renewed one. The first two failed before the fix.
