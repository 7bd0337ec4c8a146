# `tarn consume` and `tarn restore` printed the old registry's password

**Who found it.** It was on the list of [sightings without a test](../sightings-without-a-test.md).

**How it showed.** The help of `tarn schema import` says to put a URL with a login into `TARN_FROM`. In that shell, the other two commands failed, and quoted it.

**Cause.** A flag's variable is named after the flag alone, and all three have a `--from`.

**Fix.** A URL in that variable goes only to the import. Any other value sets `--from` as before. Renaming the variable, or taking it from the other commands, would break scripts that follow the manual.

**Cost.** None.

**Test.** `TestTheRegistryInTheImportsVariableReachesNoOtherCommand`, in `test/schemas`.

**What that fix missed.** Independent testing noted that `USER:PASSWORD@HOST`, with no `://`, still reached the other commands. It now goes only to the import too, which refuses it without quoting it.
A file of such a name is still a backup for `tarn restore`, but a bare name of that shape is ignored if no file has it. The test is `TestALoginLeavesTheImportsVariableThoughItHasNoScheme`, in `cmd/tarn`.
