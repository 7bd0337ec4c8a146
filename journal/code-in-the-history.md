# Code that is in the history, and not in the tree

**Status:** a list, and no decision.

Each commit is the tip of a line of work. Its journal entry has the numbers.

| Commit | What it is |
|---|---|
| `7523b297` | journal: say what is not known of late brokers |
| `3e3e61d1` | backup: check the catalog in the foreground |
| `28d0db2b` | journal: record what braking fetches gains and costs |
| `a629623c` | api/iceberg: try a gateway in place of the store's keys |
| `1f47ae46` | route: round the number of cold cells up |
| `13d1707d` | tablefile, merge: copy row groups in place of decoding them |
| `462c7391` | tablefile: end a merged page group before a partition that would not fit |
| `085ae43c` | bench: the same again |
| `869b158e` | bench: the same again |
| `fd76fea0` | shred: expect an error where a random double is spelled as a 64-bit id |
| `cc0dc7bf` | tablefile: store nearly all pages of folded files as they are |
| `6cce053b` | copies: race a segment's twins, and let the named read go on |
| `1b4bb7a5` | bench: network drills that count what an avoided broker still does |
| `7958b859` | bench: a rig that stalls seats, store nodes and catalog members |
| `9dfc4b81` | bench: the control, with the store's and the catalog's old rules |
| `5117c516` | docs: regenerate the reference pages |
| `a6f0fab3` | sequence: always claim a stalling writer late, beside six open flushes |
| `eb8e97e3` | bench: the same at a rate that starves the slow seat |
| `c315dd50` | read: try reading a retry's original without the pace or read-ahead |
| `6d4e5de9` | trial: log buckets without links ahead |
| `247c6fee` | scene: a benchmark of the catalog's faults (not for main) |
| `ec04f35a` | scene: a benchmark of the catalog's faults (not for main) |
| `1ce2edb0` | scene: a benchmark of the catalog's faults (not for main) |
| `8241c0e6` | bench: time six stock clients on both stores and beside Apache Kafka |
| `3fde611a` | kafka: read a producer that is at its ceiling without waiting for a turn |
| `f02aa51d` | bench: a model of one cell's waits, and a burst of retries |
| `e2c0e3b7` | sim: a spell of an overloaded catalog |
| `3351c862` | read: give preloads their own room for GETs |
| `6d0a1821` | bench: a model of the peak's compactors on shared processors, in virtual time |

The first, restarts of the catalog's members without a copy, [has since been finished](catalog-outages.md).
The third paces a consumer whose commits queue up, which halved its replay.
