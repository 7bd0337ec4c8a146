# An empty `--topic` made `tarn acl delete` delete all of a user's ACLs

**How it showed.** An independent tester of the operator's tools found it. `tarn acl delete bob --denials --topic ""`, as from an unset shell variable, lifted all of bob's denials, and exited 0.

**Cause.** An empty value was parsed as no value, and no value means everything. The same held for `--group` and `--host`, and for the flags that narrow `tarn limits` and `tarn repair`. A second tester found the same in `tarn quota`.

**Fix.** Those flags are tagged, and one check refuses any of them that is given empty.

**Cost.** A script that passed an empty value on purpose must leave the flag out.

**Test.** `TestAnEmptyValueDoesNotWidenACommand`, in `test`.
