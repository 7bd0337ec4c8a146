# Defaults that could lose, mislead or leak

**Status:** stands.

A review of the flags found six. It ran two: a compactor with `--grace=0s` joined a cluster of one hour without a word, and `tarn topic delete` asked nothing. The others were read.
The options that were not chosen were only argued.

| Default | Risk | Now |
|---|---|---|
| The bucket `tarn`, on Amazon | Names are global, so events could go to a stranger | No default there, also under an explicit Amazon endpoint. On another store the name is the operator's own, and stays |
| `http://` from a secured node | Events, lent keys and password hashes in the clear | Refused beyond loopback without `--insecure`. The guard resolves no name, so it comes before any connection, and only `localhost` counts as a name of loopback |
| `tarn topic delete` | It takes the table too | Asks on a terminal. Demanding `--yes` everywhere would have broken every script |
| Seven days of retention | Analysts expect tables to keep rows | Said at creation, on stderr, so that stdout is as before. The default stays Kafka's |
| librdkafka checks no CRCs | Only a page on concepts said so | Said where that client is set up |
| Each node's own `--grace` and `--super-user` | Files deleted under running queries; rights that depend on the broker | Below |

## One grace period, and one list of super users

Both are keys in the catalog. The first node stores its value, the default included: otherwise a stray flag would be the first value ever stored.

| For a node whose flag differs | Why not |
|---|---|
| Take the cluster's value, and warn | Whoever removes a super user from the flags would believe it done |
| Take the longest grace, or the fewest users | Safe, but the cluster again has no one value, and nothing could ever be shortened for all |
| Let it win if no other node runs | The stray compactor wins whenever the only real one is restarting |
| **Refuse it, unless it has `--change-settings`** | Chosen |

Nodes read the values as they start, so a change is still a rolling restart. Following them live would have reached into six parts of the compactor, and into every session's rights, for a change that is rare.
The price: during a change, a node that restarts with the old flag is refused until that is dropped. A node whose catalog takes no writes starts with its own value, since reads must go on.
