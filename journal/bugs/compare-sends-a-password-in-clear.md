# `tarn compare` could send a password in clear

**How it showed.** An independent reading of the manual's warnings found it. With `--old-mechanism PLAIN` and no `--old-tls`, the password travelled unencrypted, and nothing said so.

**Cause.** The two flags were independent.

**Fix.** That is refused, unless `--old-insecure` is given.

**Not chosen.** Allowing it on loopback, since a broker there can name others anywhere.

**Cost.** One more flag for a cluster that has only `SASL_PLAINTEXT` with PLAIN.

**Test.** `TestCompareSendsNoPasswordInClearUnlessItIsTold`.
