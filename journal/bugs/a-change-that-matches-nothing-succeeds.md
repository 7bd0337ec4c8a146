# A revocation that matched nothing succeeded

**How it showed.** Independent testing as a user found it. After a grant on `orders*`, `tarn acl delete billing read --topic orders` printed an empty table and exited 0, and the user read on.
`tarn topic alter --unset retention` confirmed a setting that does not exist, and the short `retention.ms` stayed. A quota for a client id, given in a user's place, limited nobody.

**Cause.** The commands passed on Kafka's answers, which confirm such changes.

**Fix.** The commands look for themselves, fail, and name what came close: `acl delete`, `quota set` and `delete`, `--unset` for topics and groups, `group delete --topic`, and `limits free-groups` and `free-schemas`.
The console refuses an unknown setting. `acl delete` judges each operation on each resource, and still deletes those that match.

**Not chosen.** Refusing in the broker, since Kafka's tools count on its answers. Refusing an ACL for a user who does not exist yet, since a denial is safest if it comes first.

**Cost.** One or two more requests for each such command. A script that deletes what may be gone must look first.

**Tests.** `TestAChangeOfRightsThatMatchesNothingFailsAndNamesWhatCameClose`, and its sibling for settings.
