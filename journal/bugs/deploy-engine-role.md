# `deploy/` set no `--engine-role`

**How it showed.** A cluster that was set up from `deploy/` lent no keys, so engines needed their own keys to the whole bucket, and ACLs did not bind them.

**Cause.** The manifests and units left the flag out.

**Fix.** Both set `TARN_ENGINE_ROLE`, and `deploy/README.md` says how to make the role. That was in place already.

**Test.** `test/ops/rehearse_test.go` fails for a broker that lacks it.

**Cost.** The operator must make one role.
