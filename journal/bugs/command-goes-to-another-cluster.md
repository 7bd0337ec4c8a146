# A command went to another cluster than the one on its command line

**Who found it.** Independent testing of the operator's tools.

**How it showed.** With `TARN_BOOTSTRAP` exported for the real cluster, `tarn topic delete orders --cluster ./trial` deleted the real cluster's topic.
And `tarn check --catalog … --s3-endpoint …` audited the cluster of a plain `tarn up`, and reported no violation for a damaged one.

**Cause.** Each command chose its cluster by itself. The tools for recovery let the command line beat the environment. The others took an address wherever it came from, and `check` dropped its flags unless it had `--bootstrap` too.

**Fix.** All follow the first rule. A flag that stands in place of `--cluster` is tagged, and is emptied after parsing if only a variable set it. `check` finds its cluster as `repair` does.

Independent testing of the fix then found that `--bootstrap "$UNSET"` fell back on the environment. An empty address or `--cluster` is now refused.

**Not done.** `tarn check --bootstrap` still takes the catalog and the store from their flags or variables, as its help says, and does not ask whether all are one cluster. `repair` refuses a tie, such as two variables. The everyday commands still let the address win there, since their help says so, and scripts may rely on it.

**Cost.** A plain `tarn check` no longer goes to the default cluster while `TARN_CATALOG` or the store's variables are set. It asks for `--cluster` or `--bootstrap`.

**Test.** `TestEverydayCommandsGoToTheClusterOnTheirCommandLine`, in `test`.
