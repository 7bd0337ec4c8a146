# X7: a silent stranger shut everybody out of an HTTP port

**How it showed.** Headers with `Content-Length: 1` and no body, 25 times a second, failed 25 of 30 probes of `/healthz`.

**Cause.** A full port closes the connection that has waited longest, but took a connection to be busy from its headers on.

**Fix.** A connection is busy only while its handler works on a whole request (`bounded/crowd.go`). While the server waits for a body, or for room to
write a reply, it may have to make way.

**Test.** `TestClientsThatFallSilentInsideARequestMakeWay`.

**Cost.** On a full port, a slow upload or download can be cut for a newcomer. Each write of a reply takes the port's mutex twice.
