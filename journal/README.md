# The journal

Each entry is one decision: the problem and how we knew, the options with their numbers, the choice, and the wrong guesses. Its
figures are from when it was made, and it says where an option was only argued and not built. For Tarn as it is now, see the
[architecture](../docs/concepts/architecture.md) and the [benchmarks](../docs/reference/benchmarks.md).

## The shape of the whole

| Entry | What was decided |
|---|---|
| [one-copy](one-copy.md) | The table's files are the stream's only copy: typed columns, and the bytes between them |
| [no-transactions](no-transactions.md) | Transactions were refused at first, so that every offset was a row |
| [transactions](transactions.md) | A transaction is decided in one ledger, which readers ask; lanes get no markers |
| [transactions-after-a-rejoin](transactions-after-a-rejoin.md) | A member commits in a transaction only for partitions that it reads, which Kafka does not check |
| [format-levels](format-levels.md) | The cluster has a format level, kept in the bytes that every write compares, and there is one way to write the catalog |
| [one-format-level](one-format-level.md) | Nodes serve only at the newest level, and `tarn upgrade` migrates older data in one short pause |

## Writing

| Entry | What was decided |
|---|---|
| [leaderless-lanes](leaderless-lanes.md) | Twenty partitions share one compare-and-swap in etcd, and no broker leads them |
| [band-order](band-order.md) | Sixteen lanes share one commit order, and each sees every entry as its own. Checkpoints keep a key for each lane, and an upgrade reads no producers |
| [writing-with-claims](writing-with-claims.md) | A writer gets its claims before the PUT, and a trickle buys fewer PUTs |
| [log-buckets](log-buckets.md) | Segments in two of three low-latency buckets, of which one may hang, fail or be emptied |
| [log-latency](log-latency.md) | Where each millisecond goes on those buckets, and why flushes are 12 ms apart |
| [copies-of-a-segment](copies-of-a-segment.md) | Each twin and hedge of a segment takes another name, and they stop when the link is full |
| [model-check](model-check.md) | The write path's rules are checked in every state of a small band, and each is left out in turn |
| [lease](lease.md) | An upload counts only within 5 s of a look for a restore, on the node's clock and on the store's |
| [eras](eras.md) | After a possible put-back, any node that heard the catalog all along vouches for it, or else one commits the stored claims for all |
| [segments-hold-consumer-batches](segments-hold-consumer-batches.md) | Records are joined once, at the flush, into the batches that consumers get. Flushes are cut by lane, and compressed with MinLZ |
| [lane-commit-shape](lane-commit-shape.md) | An append compares an empty range of keys, so a lane has no head key |
| [producer-progress](producer-progress.md) | Who sent each batch is kept in the catalog's entry, not in the segment |
| [idle-producers](idle-producers.md) | Idle producers move to the store, and the entry of one that returns repeats its whole state |
| [quiet-lanes](quiet-lanes.md) | A quiet lane's producers are forgotten by appending an empty entry |
| [catalog-limits](catalog-limits.md) | What clients keep in the catalog is counted where it is held, and nodes stop short of the quota so that deleting goes on |
| [spills](spills.md) | Entries that no table has yet move to the store, and a topic that is about three hours behind is refused |
| [hedging](hedging.md) | A request to the store is hedged up to three times, after the p92 or 1.8 medians |
| [overloaded-store](overloaded-store.md) | An overdue request is replaced only while others succeed quickly, or else once a second |
| [sequencer](sequencer.md) | The sequencer stores late claims and redoes cut ones itself, an offer may be sent again anywhere, and a slow writer causes one cut |
| [flush-pace](flush-pace.md) | An allowance of PUTs follows a broker's traffic, and buys twins before it buys more flushes |
| [stalled-producers](stalled-producers.md) | A producer that waits for its window is flushed early on borrowed time, and the setting that limits it is named |
| [slow-store](slow-store.md) | When the store is slow for everybody the queue stays in the node, and one slow endpoint is passed over |
| [idle-brokers](idle-brokers.md) | An idle broker wakes seldom, polls large ranges less often, and gives its memory back |
| [contended-lanes](contended-lanes.md) | A broker that loses a lane's race does not back off, and batches are relayed so that there is seldom a race |
| [broker-cpu](broker-cpu.md) | A commit's cache misses overlap and blocks are built in a reused buffer; sockets were still read at once |
| [sockets-once-a-flush](sockets-once-a-flush.md) | A producer that trickles small requests is read once, just before each flush |
| [failed-sequencers](failed-sequencers.md) | A broker that cannot take a band says so, a stalled one is replaced only if its band stands still, and one that is cut off gets one commit a turn |
| [faults-around-a-restore](faults-around-a-restore.md) | Readers wait for the transcript, tombstones for the release of kept files, and a checkpoint proves a cut |
| [links-between-brokers](links-between-brokers.md) | Writers reach sequencers at the Kafka port, and their patience follows the round trips |

## Routing

| Entry | What was decided |
|---|---|
| [routing-in-runs](routing-in-runs.md) | Brokers get runs of neighbouring lanes, by load, from a stored plan |
| [routing-by-band](routing-by-band.md) | A band has one writer in each zone where the load allows, and one of them is its sequencer |
| [overload](overload.md) | An overloaded broker reads producers only as fast as it can store and serve, by a limit that finds itself |
| [short-of-processors](short-of-processors.md) | A node that waits for processors stops the remedies that cost more of them, and keeps producers near consumers |
| [hard-memory-limit](hard-memory-limit.md) | Bulk allocations wait for a whole collection at the memory limit |
| [knocking](knocking.md) | A broker that keeps losing the race for a busy band asks its sequencer, through the catalog, for a gap |
| [stuck-objects](stuck-objects.md) | A stuck write takes another name, and a stuck read a twin or its writer |
| [hot-lanes](hot-lanes.md) | The plan lists a hot lane once for each slot, so its partitions are balanced as lanes are |
| [narrowing-in-one-move](narrowing-in-one-move.md) | The steps of one move replace twenty minutes of trials, and a move goes on past an absent broker |
| [tenfold-on-separate-machines](tenfold-on-separate-machines.md) | All of `tenfold`'s counts, with a fiftieth of its events |
| [weak-writers](weak-writers.md) | A writer that is full with less than others carry loses its lanes, and lowers nobody's capacity |
| [enough-writers](enough-writers.md) | Writers that producers wait for get help, a new topic starts wide, and routine moves are made in steps |
| [few-writers](few-writers.md) | Writes go to as many brokers as the load needs, with a topic's lanes together, and the rest are spares |
| [moving-clients](moving-clients.md) | A client learns that a lane has moved by having one partition refused, once, at the moment when that costs it least |
| [bounded-health-checks](bounded-health-checks.md) | Nodes are judged by their real work, in rounds of at most 24, and hedges and retries are paid for by successes |
| [sick-brokers](sick-brokers.md) | Nodes are compared only when one doubts itself, and each reading only with the same observer's others |
| [silent-brokers](silent-brokers.md) | The other brokers tell clients when one has gone silent, and knock at leaders before naming them to franz-go |
| [order-without-idempotence](order-without-idempotence.md) | After a move, the old broker refuses a batch without a sequence number if another broker has written to its partition |
| [leaving-brokers](leaving-brokers.md) | A broker that stops or is drained listens, and stays listed, until it has answered what it has read |
| [retries](retries.md) | A batch with used sequence numbers gets its offset, a refusal, or "unknown", and no client is guessed at |
| [write-path-interface](write-path-interface.md) | One interface with a contract test lies before the write path, and one package names clients |
| [leaving-the-routing](leaving-the-routing.md) | Two lookouts notice a dead broker, and one that has lost the store leaves only if another has not |
| [zones](zones.md) | A client names its zone in its id, and each zone has a broker for every lane |

## Reading and consumer groups

| Entry | What was decided |
|---|---|
| [replay-cache](replay-cache.md) | Claims on the replay cache are ranked, so a load that is needed can always go on |
| [pacing-replay](pacing-replay.md) | Replay is paced by a rule and not by feedback: an allowance, or 2.25 times its lanes' rate |
| [replay-on-spares](replay-on-spares.md) | A long replay is sent to a spare broker as its preferred read replica, and back when it has caught up |
| [late-consumers](late-consumers.md) | A consumer that is slowed by its round trips must ask for more; the broker does not send more than it is asked for |
| [following-bands](following-bands.md) | A broker watches and decodes a band once, and wakes a fetch only for its own partitions |
| [group-commits](group-commits.md) | A group is a log of changes with snapshots, and rests between writes |
| [group-commits-and-the-bucket](group-commits-and-the-bucket.md) | A rewind of many partitions shares one wait for the bucket |
| [consumer-lag](consumer-lag.md) | Each coordinator measures its own groups, from one entry of each band |
| [listing-groups](listing-groups.md) | One broker lists all groups |
| [group-fencing](group-fencing.md) | Every write compares a group's head, and offsets change only over a connection newer than another coordinator's last write |

## Kafka clients

| Entry | What was decided |
|---|---|
| [kafka-connections](kafka-connections.md) | Two goroutines serve a connection, only Produce runs ahead, and only Produce and Fetch are coded by hand |
| [librdkafka-connections](librdkafka-connections.md) | A producer that starves is shown more broker ids, so that librdkafka is fast with idempotence on |
| [stale-requests](stale-requests.md) | There is one rule for requests that their clients have given up on |
| [log-append-time](log-append-time.md) | The broker stamps a batch at the door, and marks the type only when it is fetched |
| [moving-an-estate](moving-an-estate.md) | Topics are created on first use, and the way in is stock MirrorMaker with settings that a test takes from the guide |
| [kafkajs-lost-events](kafkajs-lost-events.md) | KafkaJS can resolve a send that it never finished; we warn of it, and give it no cause that we can avoid |
| [many-clients](many-clients.md) | A connection has large buffers only while it needs them; a group of 2,000 needed no change |

## Schemas and table files

| Entry | What was decided |
|---|---|
| [schema-registry](schema-registry.md) | One head key orders all changes and settles lost replies, and an id is never removed |
| [annotated-values](annotated-values.md) | Debezium's times, wide decimals, Structs and keys are shown as what they mean, and still stored once |
| [values-without-a-frame](values-without-a-frame.md) | Another topic's schema types no row; a value without an id or an index is read if it fits exactly |
| [lenient-avro](lenient-avro.md) | Harmless mistakes in Avro schemas are mended for the library, and compatibility is decided on what is written |
| [awkward-schemas](awkward-schemas.md) | No limit of a table refuses a schema: fields without a column are JSON in `_kafka_extra`, and rows are typed by the id that they name |
| [shapes](shapes.md) | The bytes between typed fields are a small program in each row, not a table of templates |
| [exact-shapes](exact-shapes.md) | Each step of a shape is proven, and every row is still rendered back and compared |
| [kafka-extra](kafka-extra.md) | What no column holds is JSON that is nested as the event is, and the shape points into it |
| [inferred-columns](inferred-columns.md) | Columns are inferred from what a layout leaves over, and numbers are doubles unless they are ids or times |
| [column-names](column-names.md) | A field's name is only on a column that has all its values, and on none while a backfill fills that one |
| [json-drift](json-drift.md) | Quoted numbers are numbers, any other mismatch is an error of its row, and ten in a day move an inferred name to text |
| [table-file-writer](table-file-writer.md) | Parquet is written from column vectors, and a sample decides how each page is compressed |
| [merging-table-files](merging-table-files.md) | A merge moves values between columns, and does not copy row groups |
| [table-side-cpu](table-side-cpu.md) | Huge pages, merging by dictionary indexes and reused Huffman codes are kept; uncompressed folds and profile-guided builds are not |

## Tables

| Entry | What was decided |
|---|---|
| [proposals](proposals.md) | Any compactor proposes files through the catalog, and one for each table commits them |
| [assigning-bands](assigning-bands.md) | Each compactor works out who owns a band, by rendezvous hashing with bounded loads |
| [slow-compactors](slow-compactors.md) | A slow compactor is judged like a broker, and by how long its batches wait for a processor |
| [fold-pace](fold-pace.md) | A band has a round every 2.5 s, a table of one band is folded less often, and merges ride with appends |
| [file-index](file-index.md) | Files hold fixed bands of 16 lanes, and each band's list is a small head over a tree |
| [costly-tables](costly-tables.md) | A value's work is bounded by its bytes, a table that is too much work gets rounds of its own, and nothing holds a whole backlog |
| [compaction](compaction.md) | Compacted topics are rewritten by merges that leave rows out, within bounded memory |
| [merge-policy](merge-policy.md) | A busy band is rewritten once, into files of 600 MiB, and others in tiers by rows |
| [page-groups](page-groups.md) | Engines read row groups of a million rows, and consumers one page of each column |
| [compactor-cpu](compactor-cpu.md) | Seven ways to fold and merge more cheaply gained about 2%; merges rest while folds are late |
| [placed-sum](placed-sum.md) | A row is rendered when it is folded; merges and the scrubber check sums |
| [backfill](backfill.md) | The index knows which files have leftovers, and a row that is shredded again never loses a cell |
| [trimming](trimming.md) | Deleted records leave the table in rounds, each to starts that are fixed when it begins |
| [user-columns-first](user-columns-first.md) | Only the Iceberg schema changes its order, under ids of their own; the shape is not in it |
| [iceberg-metadata-with-age](iceberg-metadata-with-age.md) | Manifests follow the hours, and the sweep reads two manifest lists |
| [small-tables](small-tables.md) | Tarn writes Iceberg's Avro itself and gzips metadata.json from kept pieces, so that a small commit is cheap |
| [union-reads](union-reads.md) | A broker folds only the part of the tail that no file has yet |
| [live-round-trips](live-round-trips.md) | The broker that is asked folds a small tail, and serves it to DuckDB and `tarn sql` |
| [newest-minutes](newest-minutes.md) | Scans of unmerged files stay slow, for their number of requests |
| [large-tails](large-tails.md) | A broker asks the compactors to fold a large tail now, and waits for their proposals |
| [engines-that-answer-wrongly](engines-that-answer-wrongly.md) | An engine is given only what it reads correctly, so that it gives the right answer or an error |
| [embedded-sql](embedded-sql.md) | `tarn sql` fetches only the columns that DuckDB's plan reads |
| [skipping-in-sql](skipping-in-sql.md) | `tarn sql` gives DuckDB a footer with only the pages that it fetched, and finds a key by reading, not by a hash |
| [planning-by-event-time](planning-by-event-time.md) | Manifest lists hold the hours of each manifest's events, and a broker plans for an engine that asks |
| [unread-tables](unread-tables.md) | Among many tables, one that nobody loads commits every 75 s, and a load asks for the commit |
| [latest](latest.md) | Each key's last row is copied into small files, which are ready by the table's commit |

## Time and deletion

| Entry | What was decided |
|---|---|
| [key-ranges](key-ranges.md) | Segments are spread over 64 folders, and nodes pace their requests at SlowDown, and their deletions always |
| [sweep-fence](sweep-fence.md) | A horizon in the catalog, not an object's age, says what may be deleted |
| [counting-the-grace-period](counting-the-grace-period.md) | Grace periods are counted in generations, which no clock can hurry |
| [retention-by-size](retention-by-size.md) | `retention.bytes` counts what a partition takes in table files, by their footers |
| [undelete](undelete.md) | A deleted topic moves to another key, and nothing of it goes until that is purged |
| [agreed-time](agreed-time.md) | The time of day is a vote of the node, the store and the catalog's members |

## The catalog

| Entry | What was decided |
|---|---|
| [catalog-client](catalog-client.md) | Tarn speaks etcd's gRPC itself, and sends everything to the leader |
| [slow-catalog-leader](slow-catalog-leader.md) | Members time each other, and one asks for the leadership when it would commit four times as fast |
| [member-recovery](member-recovery.md) | A member that restarts takes a copy before etcd starts, and never trusts its own disk alone |
| [damage-faults](damage-faults.md) | Damage is done through the store's own API, the checker reads tables as they were written, and holes are judged afterwards |
| [member-damage](member-damage.md) | A member checks each record as etcd reads it, and no database is opened or copied unverified |
| [catalog-restore](catalog-restore.md) | One recovery root for all tables is read back from the catalog, and a restored cluster is read-only until its loss is accepted |
| [transcript](transcript.md) | The catalog's changes go into the bucket four times a second, by whichever node needs them there; a restore skips what may have been given out since |
| [two-transcripts](two-transcripts.md) | Keys and entries have images of their own, and one of keys is written at once for whoever waits |
| [upkeep-at-scale](upkeep-at-scale.md) | A busy sweep goes by an earlier horizon, compactors share the tables, and the transcript and backups pass entries that are trimmed meanwhile |
| [restore-from-claims](restore-from-claims.md) | A restore goes on from an anchor with the claims in the segments, and skips the offsets beyond a missing one |
| [a-busy-compactor-and-the-transcript](a-busy-compactor-and-the-transcript.md) | A compactor that is catching up leaves the transcript alone |
| [restore-and-repair](restore-and-repair.md) | A restore is the newest image plus a repair |
| [restore-fails-closed](restore-fails-closed.md) | A restore past a damaged value gives back no right |
| [catalog-put-back](catalog-put-back.md) | A node that comes back trusts no catalog that was put back |
| [bucket-move](bucket-move.md) | A copy of the bucket is used only when somebody asks |
| [changes-of-topics](changes-of-topics.md) | Each change leaves a list of its keys, so that no node lists all topics again |

## Security

| Entry | What was decided |
|---|---|
| [stale-rights](stale-rights.md) | Rights are leased for 30 s, and a broker that cannot confirm them hangs up rather than refuses |
| [store-keys](store-keys.md) | A node's keys are renewed early and in the background, and stay in use until the store refuses them |
| [store-access](store-access.md) | Engines get temporary keys for one table's folder |
| [tls](tls.md) | A connection remembers its rights, deadlines go under TLS, and Tarn serves the catalog's ports itself |
| [console-sql](console-sql.md) | Each of the console's queries runs in a process of its own |
| [sql-in-a-box](sql-in-a-box.md) | Landlock, a limit on files and a watch on the folder hold the console's SQL, and not DuckDB's settings alone |

## Damage

| Entry | What was decided |
|---|---|
| [read-back](read-back.md) | Sums of hashes follow each event, and every file is decoded and rendered before it counts |
| [cheaper-checks](cheaper-checks.md) | Reading back and table loads got cheaper; lanes stay as wide, and compactors stay dearer than before the checks |
| [erasure](erasure.md) | Erasure stores only offsets, rewrites files, drops older snapshots, and lists the copies that its receipt waits for |
| [holes](holes.md) | An offset may have no event. Runs count such holes by cause, and consumers never get an empty batch |
| [repair](repair.md) | A repair writes offsets again from whatever holds them, and commits that itself |
| [lost-producers](lost-producers.md) | A lane that has lost its producers' state refuses them, and takes new ones |
| [scrubbing](scrubbing.md) | Compactors scrub their own bands, in two passes that share one rate |
| [manifest-checksums](manifest-checksums.md) | A manifest's checksum is its Avro marker, and committers rebuild what is damaged |

## Operating

| Entry | What was decided |
|---|---|
| [audit-log](audit-log.md) | The audit log is lines in the brokers' logs, and three bounded rings in the catalog |
| [console-changes](console-changes.md) | The console changes a topic through Kafka's own handlers, and browses one lane at a time |
| [console-figures](console-figures.md) | Nodes publish their figures to the catalog only while somebody looks |
| [busiest-clients](busiest-clients.md) | Brokers sample batches by their bytes, and are asked only while somebody looks |
| [everyday-commands](everyday-commands.md) | Commands find the HTTP port by themselves, and encode and decode by default |
| [publishing-tables](publishing-tables.md) | Compactors push each table's pointer, once its files are held and the catalog's role has failed to delete |
| [table-lag-alert](table-lag-alert.md) | One broker measures every table's lag, by comparing roots with lanes |

## Checking

| Entry | What was decided |
|---|---|
| [checking-without-a-history](checking-without-a-history.md) | Events are sealed and each offset takes 16 bits, so that every event is checked as it passes |
| [simulation](simulation.md) | The real nodes and the real checker run in virtual time, with traps at chosen calls |
| [helm-chart](helm-chart.md) | One chart replaces the manifests. Each zone has its own brokers, and they scale by the number of writers |
| [other-clouds](other-clouds.md) | Google and Azure get small drivers under the same hedging, on the lighter of their libraries |
| [outside-servers](outside-servers.md) | The tests also run on a stock etcd, moto and gofakes3 |
| [kafkas-own-tests](kafkas-own-tests.md) | Kafka's compiled tests run under JUnit on clusters that a Go test starts, with a reason for each failure |
| [test-tiers](test-tiers.md) | `make test` is `go test -short` on clusters that share the machine, and `make test-all` is the rest |
| [one-queue-for-tests](one-queue-for-tests.md) | All passes share one queue, which admits tests by their recorded cores |
| [fleet-on-one-machine](fleet-on-one-machine.md) | 200 brokers and 40 compactors run on one machine, at a low rate, and still show three faults |
| [peak-on-claims](peak-on-claims.md) | What the peak showed on separate machines, in three zones |
| [faults-at-the-peak](faults-at-the-peak.md) | What each kind of fault costs at the peak, with TLS |
| [late-watches](late-watches.md) | Why the catalog ends a watch that is far behind |
| [three-times-larkfield](three-times-larkfield.md) | What 4.5M events/s showed on separate machines |
| [checks-that-no-longer-fit](checks-that-no-longer-fit.md) | Bugs whose first scripts no longer set their scenes are played at full size by `make test-long`, outside CI |
| [a-readers-way-through](a-readers-way-through.md) | No decision: where a model that knows Kafka stumbled as it followed one event through the code, and what was mended |
| [bug-tests-that-fail-by-chance](bug-tests-that-fail-by-chance.md) | Most tests that failed by chance had found faults in backups, preloads and repairs. The queue now looks at how full the machine is |
| [bugs-found](bugs-found.md) | No decision: each bug, what found it, and the test that now guards against it |

## Measuring

| Entry | What was decided |
|---|---|
| [baseline](baseline.md) | 0375df2 is the commit that later ones are measured against |
| [one-machine-stalls](one-machine-stalls.md) | The benchmarks keep the store's objects in memory, because the one disk stalls, and compactors at nice 7 |
| [hosts-or-code](hosts-or-code.md) | No decision: the tables' dearer figures at 200 brokers did not return when the two commits ran on one machine |
| [against-kafka](against-kafka.md) | Tarn is compared with Kafka at the cheapest setting that keeps the same promise |
| [generator-cpu](generator-cpu.md) | The generator makes events as it sends them; a checksum in assembly was taken out again |
| [stand-in-disk-layout](stand-in-disk-layout.md) | The stand-in store spreads its objects over 64 folders |
| [fair-sharing](fair-sharing.md) | A broker waits for what it will allocate, sheds what is kept, and serves tenants in turn |
| [dear-requests](dear-requests.md) | The work for a schema or a pattern is counted before it is done, and few are parsed at once |
| [ten-times-larkfield](ten-times-larkfield.md) | The workload `tenfold`, its runs at two sizes, and what 15M events/s would need |

## Past runs

These pages stood in the manual, and are kept whole. [the-manual](the-manual.md) says why they moved.

| Entry | Holds |
|---|---|
| [runs-one-machine](runs-one-machine.md) | Throughput, latency and CPU on one 32-core machine |
| [runs-fleet](runs-fleet.md) | 200 brokers and 40 compactors on separate machines |
| [runs-kafka](runs-kafka.md) | The comparison with Kafka and the Iceberg sink |
| [runs-analysts](runs-analysts.md) | Queries in DuckDB, Spark and Trino |
| [runs-fault-checks](runs-fault-checks.md) | The checker in detail, its runs under faults, and the tests that guard against each known race |
| [runs-promises](runs-promises.md) | How each promise is seen from outside, and its status before format level 4 |
| [runs-transactions](runs-transactions.md) | Transactions, checked from outside: nine findings, and stock clients through faults and restores |
| [promise-check-on-claims](promise-check-on-claims.md) | The promises, checked from outside on the write path with claims |
| [promise-check-on-log-buckets](promise-check-on-log-buckets.md) | The same with log buckets, many tables and split lanes |
| [promise-check-of-the-new-features](promise-check-of-the-new-features.md) | The same with transactions, `latest`, erasure and undeleting |
| [runs-other](runs-other.md) | Slow nodes, a week-old table, the console, and the README's earlier figures |
| [attacks-on-the-only-copy](attacks-on-the-only-copy.md) | Attacks on what can destroy the only copy |
| [security-review-of-new-code](security-review-of-new-code.md) | A search of the new code for security bugs |

## Single bugs

Each title is as of its writing. [Known issues](../docs/reference/known-issues.md) says what is open now.

| Entry | Bug |
|---|---|
| [bug-a-broker-is-avoided-when-the-store-returns](bug-a-broker-is-avoided-when-the-store-returns.md) | A healthy broker was avoided when the store came back |
| [bug-a-copy-beside-a-node-that-cannot-mark](bug-a-copy-beside-a-node-that-cannot-mark.md) | A fresh copy took the bucket's place if no running node could mark in time |
| [bug-a-copy-passes-while-a-restore-waits](bug-a-copy-passes-while-a-restore-waits.md) | A node that started on a copy while a restore waited acknowledged events into the copy |
| [bug-a-descriptor-was-stored-as-another-schema](bug-a-descriptor-was-stored-as-another-schema.md) | A Protobuf descriptor was stored as another schema |
| [bug-a-late-mark-vouches-for-an-old-bucket](bug-a-late-mark-vouches-for-an-old-bucket.md) | A mark that was under way made an old bucket pass, and the right one fail |
| [bug-a-later-default-was-null](bug-a-later-default-was-null.md) | A later default was null if the first did not fit its column |
| [bug-a-name-passes-to-another-field](bug-a-name-passes-to-another-field.md) | A field that took another's name was null in older rows |
| [bug-a-new-holder-loses-the-turn](bug-a-new-holder-loses-the-turn.md) | A new holder of the transcript's turn lost it again |
| [bug-a-nullable-avro-field-needed-no-default](bug-a-nullable-avro-field-needed-no-default.md) | A nullable Avro field passed for one with a default |
| [bug-a-number-left-its-column-for-a-decimal](bug-a-number-left-its-column-for-a-decimal.md) | A number that was widened to a decimal left its column |
| [bug-a-paused-restore-replaces-an-accepted-one](bug-a-paused-restore-replaces-an-accepted-one.md) | A paused restore replaced an accepted one, and lost its tail |
| [bug-a-protobuf-option-passed-for-etcds](bug-a-protobuf-option-passed-for-etcds.md) | A schema's own Protobuf option passed for one of etcd's |
| [bug-a-returning-broker-serves-an-old-catalog](bug-a-returning-broker-serves-an-old-catalog.md) | A broker that had been away wrote events into a catalog that was put back |
| [bug-a-reused-number-passes-for-a-rename](bug-a-reused-number-passes-for-a-rename.md) | A reused Protobuf number passed for a rename |
| [bug-a-short-listing-hides-an-old-catalog](bug-a-short-listing-hides-an-old-catalog.md) | One short listing made a catalog that was put back pass for good |
| [bug-a-table-that-goes-back-loses-trimmed-entries](bug-a-table-that-goes-back-loses-trimmed-entries.md) | A table that a restore took back lost the events of trimmed entries |
| [bug-a-writer-can-test-a-guess](bug-a-writer-can-test-a-guess.md) | A user who may only write could test a guess at a stored event (narrowed) |
| [bug-a1-sweep-holds-the-backlog](bug-a1-sweep-holds-the-backlog.md) | A1: after a compactor outage, the sweep's owner passed its memory |
| [bug-a2-lost-checkpoint-stops-a-lane](bug-a2-lost-checkpoint-stops-a-lane.md) | A2, P6: a lost checkpoint stopped its lane until an operator came |
| [bug-a2-lost-spill-waits-for-an-operator](bug-a2-lost-spill-waits-for-an-operator.md) | A2: a lost spill stopped its tables until an operator came |
| [bug-a3-full-catalog-cannot-be-emptied](bug-a3-full-catalog-cannot-be-emptied.md) | A3, P10: a full catalog could not be emptied |
| [bug-a4-one-paused-one-restarted](bug-a4-one-paused-one-restarted.md) | A4, R5: with one of three members paused, restarting another stops the catalog |
| [bug-a5-lost-catalog-loses-events](bug-a5-lost-catalog-loses-events.md) | A5, P1: losing the catalog lost acknowledged events, and gave their offsets out again |
| [bug-a5-restore-forgets-producers](bug-a5-restore-forgets-producers.md) | A5: a restore forgot every producer, so a retry was stored twice |
| [bug-a5-restore-undoes-deletions](bug-a5-restore-undoes-deletions.md) | A5: a restore undid confirmed deletions and revocations |
| [bug-a7-stall-at-a-move](bug-a7-stall-at-a-move.md) | A7: a lane's move stalled some franz-go producers for up to 5 s |
| [bug-afresh-beside-a-damaged-value](bug-afresh-beside-a-damaged-value.md) | A damaged value stopped all topics when the transcript began afresh (narrowed) |
| [bug-aliases-double-another-producer](bug-aliases-double-another-producer.md) | One producer's extra connections made another store its events twice |
| [bug-an-avro-type-named-array-crashed-nodes](bug-an-avro-type-named-array-crashed-nodes.md) | An Avro type that is named `array` crashed nodes |
| [bug-an-id-confirms-a-hidden-schema](bug-an-id-confirms-a-hidden-schema.md) | Open: a schema's id confirms a guess at a hidden subject's schema |
| [bug-an-unfinished-copy-takes-over](bug-an-unfinished-copy-takes-over.md) | An unfinished copy of the bucket took its place |
| [bug-an-unused-version-takes-a-column](bug-an-unused-version-takes-a-column.md) | Open: a version that a table never meets takes a field's column |
| [bug-an-upgrading-restore-keeps-stale-producers](bug-an-upgrading-restore-keeps-stale-producers.md) | A restore that upgraded from level 1 could stop a producer for good |
| [bug-backfill-of-many-versions](bug-backfill-of-many-versions.md) | Backfill's plans took memory by versions times columns |
| [bug-backlog-passes-compactor-memory](bug-backlog-passes-compactor-memory.md) | A backlog of large events took a compactor past its memory |
| [bug-backup-leaves-out-a-slow-lanes-producers](bug-backup-leaves-out-a-slow-lanes-producers.md) | A restore from a sound bucket forgot the producers of a slow lane |
| [bug-backup-of-a-waiting-restore](bug-backup-of-a-waiting-restore.md) | A backup between a restore and its acceptance hid the earlier epoch from the next restore |
| [bug-borrowed-cell-changes-at-the-fold](bug-borrowed-cell-changes-at-the-fold.md) | A borrowed Protobuf cell that `live` had shown changed or vanished at the fold |
| [bug-brokers-leave-an-unevenly-late-store](bug-brokers-leave-an-unevenly-late-store.md) | Healthy brokers leave the routing when the store is unevenly late for all |
| [bug-c1-restore-wipes-neighbour](bug-c1-restore-wipes-neighbour.md) | C1: a restore deleted a neighbouring cluster's catalog |
| [bug-c10-log-gone](bug-c10-log-gone.md) | C10: a member whose log was gone deleted its database |
| [bug-c2-old-catalog-passes](bug-c2-old-catalog-passes.md) | C2: a catalog that was put back passed for a good one in a shared etcd |
| [bug-c3-damaged-database-crashes](bug-c3-damaged-database-crashes.md) | C3: one damaged database kept the catalog down after a power cut |
| [bug-c4-old-brokers-outlive-restore](bug-c4-old-brokers-outlive-restore.md) | C4: brokers of the old catalog acknowledged events after a restore |
| [bug-c5-full-store-stays-full](bug-c5-full-store-stays-full.md) | C5: a full store never got room again |
| [bug-c6-lone-member-on-an-old-disk](bug-c6-lone-member-on-an-old-disk.md) | C6, P2: a catalog of one member was trusted on an old disk |
| [bug-c7-backup-exceeds-memory](bug-c7-backup-exceeds-memory.md) | C7: a backup took a compactor past its memory bound |
| [bug-c8-override-without-seal](bug-c8-override-without-seal.md) | C8: an overridden catalog could come back with no seal |
| [bug-c9-a-copy-passes-for-the-bucket](bug-c9-a-copy-passes-for-the-bucket.md) | C9: a copy of the bucket passed for the bucket |
| [bug-calls-wait-for-a-slow-endpoint](bug-calls-wait-for-a-slow-endpoint.md) | Calls waited for a slow endpoint of the store, though another was well |
| [bug-catalog-lost-position](bug-catalog-lost-position.md) | A flipped bit could empty a member's position and digest unnoticed |
| [bug-catalog-stray-address](bug-catalog-stray-address.md) | One address of another catalog took a node's calls |
| [bug-catalog-wrong-position](bug-catalog-wrong-position.md) | A flipped bit in a member's position skipped writes, or applied one twice |
| [bug-checkpoint-lost-with-the-catalog](bug-checkpoint-lost-with-the-catalog.md) | A restore forgot a lane's producers if its newest checkpoint was lost too |
| [bug-commits-grow-with-partitions](bug-commits-grow-with-partitions.md) | A broker's commits grew with its partitions |
| [bug-commits-lost-with-the-catalog](bug-commits-lost-with-the-catalog.md) | Confirmed offset commits were lost with the whole catalog (narrowed) |
| [bug-committer-outside-its-memory](bug-committer-outside-its-memory.md) | What a compactor remembered of its tables was outside `--memory-mib` |
| [bug-consume-never-exits](bug-consume-never-exits.md) | `tarn consume --exit` could wait for ever |
| [bug-consume-skips-between-runs](bug-consume-skips-between-runs.md) | `tarn consume --group` skipped events between two runs |
| [bug-costly-table-on-a-starved-compactor](bug-costly-table-on-a-starved-compactor.md) | A costly table held up its band for minutes on a compactor that was short of cores |
| [bug-costly-tail-holds-up-small-ones](bug-costly-tail-holds-up-small-ones.md) | One user's costly tail held up everybody's small union reads |
| [bug-damage-names-hidden-subjects](bug-damage-names-hidden-subjects.md) | Damage to the registry told every user the names of hidden subjects |
| [bug-default-in-an-empty-record](bug-default-in-an-empty-record.md) | An Avro default was null in the rows in which its record had no fields |
| [bug-defaults-go-backwards-between-subjects](bug-defaults-go-backwards-between-subjects.md) | After a switch of naming strategy, Avro defaults went into the newer rows |
| [bug-deletions-starve-uploads](bug-deletions-starve-uploads.md) | While topics were being deleted, DeleteRecords failed and no lane was checkpointed |
| [bug-deploy-engine-role](bug-deploy-engine-role.md) | `deploy/` set no `--engine-role` |
| [bug-drain-doubles-and-reorders](bug-drain-doubles-and-reorders.md) | `tarn node drain` made producers without idempotence store events twice and out of order (narrowed) |
| [bug-duckdb-hangs-on-expired-keys](bug-duckdb-hangs-on-expired-keys.md) | Open: DuckDB with its defaults hangs once its lent keys have expired |
| [bug-duckdb-turns-to-amazon](bug-duckdb-turns-to-amazon.md) | DuckDB sent requests to Amazon instead of the store |
| [bug-empty-default-never-backfilled](bug-empty-default-never-backfilled.md) | Old rows never got an empty list, an empty map or a struct of nulls |
| [bug-empty-value-widens-a-command](bug-empty-value-widens-a-command.md) | An empty `--topic` made `tarn acl delete` delete all of a user's ACLs |
| [bug-fetch-quota-stops-a-group](bug-fetch-quota-stops-a-group.md) | A fetch quota stopped a Sarama group |
| [bug-fetch-session-changes-version](bug-fetch-session-changes-version.md) | A fetch session that changed its version got a reply in the wrong form |
| [bug-fills-run-out-of-room](bug-fills-run-out-of-room.md) | Defaults and renamed fields were null after a long history, or a large default |
| [bug-full-disk-panics-a-member](bug-full-disk-panics-a-member.md) | A catalog member whose disk was full panicked |
| [bug-full-disk-reads-like-damage](bug-full-disk-reads-like-damage.md) | A member that restarted on a full disk gave an error that read like damage |
| [bug-g1-large-joins-deadlock](bug-g1-large-joins-deadlock.md) | G1: a classic group with large joins never formed |
| [bug-g2-large-events-starve](bug-g2-large-events-starve.md) | G2: a partition with large events starved beside busy ones |
| [bug-g3-repeated-fetch](bug-g3-repeated-fetch.md) | G3: one small Fetch exhausted a broker's memory |
| [bug-g5-replies-before-their-memory](bug-g5-replies-before-their-memory.md) | G5, S2, P11: replies were built before their memory was claimed |
| [bug-g6-deep-backlog](bug-g6-deep-backlog.md) | G6: with compactors down, a consumer that was slightly behind waited ever longer |
| [bug-g7-stuck-reader](bug-g7-stuck-reader.md) | G7: one consumer that did not move on stopped all replay on its broker |
| [bug-g8-old-commit-same-coordinator](bug-g8-old-commit-same-coordinator.md) | G8, P13: an old commit undid a newer one at the same coordinator |
| [bug-gaps-in-a-collapsed-run](bug-gaps-in-a-collapsed-run.md) | Dismissed: three offset gaps in a run that had collapsed |
| [bug-graceful-stop-copies](bug-graceful-stop-copies.md) | A graceful stop stored events twice, or had them reported as failed |
| [bug-group-settles-late-under-faults](bug-group-settles-late-under-faults.md) | Open: a KIP-848 group takes minutes to settle while faults go on |
| [bug-groups-are-listed-short-after-a-restart](bug-groups-are-listed-short-after-a-restart.md) | Admin clients listed only some groups after a broker's restart |
| [bug-held-back-produce-lands-in-a-newer-topic](bug-held-back-produce-lands-in-a-newer-topic.md) | A Produce that a cut-off had held back was stored in a topic that was made again |
| [bug-hiccups-keep-a-slow-leader](bug-hiccups-keep-a-slow-leader.md) | Hiccups of a follower kept a slow leader in place |
| [bug-hidden-fields-through-an-event](bug-hidden-fields-through-an-event.md) | An event brought a hidden schema's fields into its own table |
| [bug-interrupted-user-delete-leaves-acls](bug-interrupted-user-delete-leaves-acls.md) | An interrupted `tarn user delete` left ACLs that running it again did not remove |
| [bug-java-expires-a-burst](bug-java-expires-a-burst.md) | A Java producer on its defaults fails part of a large burst to one partition |
| [bug-k1-false-retries](bug-k1-false-retries.md) | K1: KafkaJS's events were acknowledged with other events' offsets, and dropped |
| [bug-k2-old-request-after-a-refusal](bug-k2-old-request-after-a-refusal.md) | K2, R3: an old request passes for a retry |
| [bug-k3-deleted-events-served](bug-k3-deleted-events-served.md) | K3: a broker that was cut off served deleted events |
| [bug-k4-segments-denied](bug-k4-segments-denied.md) | K4: a broker that could write `cluster/` but not `log/` kept its partitions |
| [bug-k5a-time-travel-on-live](bug-k5a-time-travel-on-live.md) | K5a. Time travel on `live` gave the present |
| [bug-k5b-forged-producer](bug-k5b-forged-producer.md) | K5b: another writer could make a producer's next event vanish |
| [bug-k6-warnings-when-healthy](bug-k6-warnings-when-healthy.md) | K6. A healthy cluster logged errors |
| [bug-k7-starved-compactors](bug-k7-starved-compactors.md) | K7: a compactor that was short of cores never merged, and took minutes over its first file |
| [bug-kafka-go-falls-behind](bug-kafka-go-falls-behind.md) | The kafka-go writer that we advised fell behind for ever (narrowed) |
| [bug-kafkajs-drops-a-seek](bug-kafkajs-drops-a-seek.md) | KafkaJS dropped a seek just after a reconnect |
| [bug-kafkajs-rewinds-in-part](bug-kafkajs-rewinds-in-part.md) | KafkaJS reported a rewind that was half done (narrowed) |
| [bug-key-that-an-engine-reserves](bug-key-that-an-engine-reserves.md) | One event with the key `$path` or `__filename` made its table unreadable in Trino or PyIceberg |
| [bug-kip-1251-commit-in-an-older-epoch](bug-kip-1251-commit-in-an-older-epoch.md) | A KIP-848 commit that crossed a heartbeat was refused |
| [bug-lanes-move-onto-a-sick-writer](bug-lanes-move-onto-a-sick-writer.md) | The planner moved lanes onto a sick writer |
| [bug-large-batch-kills-kafkajs](bug-large-batch-kills-kafkajs.md) | A KafkaJS consumer that was far behind died of one large batch |
| [bug-late-change-destroys-newer-events](bug-late-change-destroys-newer-events.md) | A paused broker made a change that its client had given up on, and destroyed newer events |
| [bug-late-retention](bug-late-retention.md) | Retention could be later than documented |
| [bug-late-store-stalls-tables](bug-late-store-stalls-tables.md) | Tables fell behind for as long as the store was very slow |
| [bug-lease-outlasts-a-suspend](bug-lease-outlasts-a-suspend.md) | The lease on rights stood still while a machine was suspended |
| [bug-librdkafka-crawls](bug-librdkafka-crawls.md) | Partly open: an idempotent librdkafka producer of many partitions waits for seconds |
| [bug-librdkafka-renumbers-after-a-timeout](bug-librdkafka-renumbers-after-a-timeout.md) | Open: an idempotent librdkafka stores events twice after others have timed out |
| [bug-librdkafka-repeats-at-a-pause](bug-librdkafka-repeats-at-a-pause.md) | librdkafka repeated what a paused broker wrote, even with `retries=0` (narrowed) |
| [bug-librdkafka-uncounted-retries](bug-librdkafka-uncounted-retries.md) | librdkafka was reordered at a move, though it had `retries=0` (narrowed) |
| [bug-load-reads-its-start-too-early](bug-load-reads-its-start-too-early.md) | The load generator read its start time before it was set |
| [bug-longer-retention-deletes-rows](bug-longer-retention-deletes-rows.md) | A longer retention deleted a table's history |
| [bug-lost-index-waits-for-a-repair](bug-lost-index-waits-for-a-repair.md) | A table whose index was lost waited for an operator |
| [bug-lowered-retention-is-late](bug-lowered-retention-is-late.md) | Expiry was late after a retention was lowered |
| [bug-member-crashes-as-it-stops](bug-member-crashes-as-it-stops.md) | A catalog member of `0abc5be` could crash as it stopped |
| [bug-member-memory-has-no-bound](bug-member-memory-has-no-bound.md) | A catalog member's memory had no bound |
| [bug-member-put-out-after-letting-go](bug-member-put-out-after-letting-go.md) | A member that had let go of its partitions was put out |
| [bug-merge-memory-of-sparse-tables](bug-merge-memory-of-sparse-tables.md) | A merge of a sparse table took far more memory than it had reserved |
| [bug-names-that-flink-refuses](bug-names-that-flink-refuses.md) | Two kinds of name made Flink's queries of a table fail |
| [bug-new-topics-beside-a-damaged-value](bug-new-topics-beside-a-damaged-value.md) | Topics and schemas that were created beside a damaged value were lost with the catalog |
| [bug-o1-ready-on-unreadable-data](bug-o1-ready-on-unreadable-data.md) | O1: a node said "ready" on data that it could not read |
| [bug-offset-delete-on-a-live-group](bug-offset-delete-on-a-live-group.md) | OffsetDelete removed a live group's offsets |
| [bug-offset-fence-doubles-events](bug-offset-fence-doubles-events.md) | Closing an old connection made Sarama store events twice |
| [bug-old-schema-id-misses-new-column](bug-old-schema-id-misses-new-column.md) | Events that named an old schema filled a newer column only if they came before it |
| [bug-one-failed-read-triples-the-lag](bug-one-failed-read-triples-the-lag.md) | One failed read cost a table two more intervals |
| [bug-one-user-takes-all-grants](bug-one-user-takes-all-grants.md) | One user could take every grant of connections |
| [bug-order-after-a-pause](bug-order-after-a-pause.md) | A paused broker acknowledged a batch behind its successors |
| [bug-order-after-a-restart](bug-order-after-a-restart.md) | A restarted broker wrote a batch behind its successors |
| [bug-order-at-a-second-move](bug-order-at-a-second-move.md) | A producer that was refused at one move was not protected at the next |
| [bug-orphaned-group-waits-a-session](bug-orphaned-group-waits-a-session.md) | A consumer that came back late waited a whole session for its old self |
| [bug-own-password-confirmed-early](bug-own-password-confirmed-early.md) | `tarn user set` confirmed one's own password before the bucket had it |
| [bug-p104-group-limit-after-a-restart](bug-p104-group-limit-after-a-restart.md) | Promise 104: a restart lets groups past their limit |
| [bug-p12-order-at-a-move](bug-p12-order-at-a-move.md) | P12: a producer that never retries was reordered when a broker joined |
| [bug-p14-duckdb-misled-by-a-flipped-bit](bug-p14-duckdb-misled-by-a-flipped-bit.md) | P14: stock DuckDB returned changed bytes from a damaged page |
| [bug-p16-harmless-settings](bug-p16-harmless-settings.md) | P16: Kafka's harmless topic settings were refused |
| [bug-p4-fields-that-sql-missed](bug-p4-fields-that-sql-missed.md) | P4: SQL silently missed JSON fields |
| [bug-p70-new-topic-beside-a-damaged-value](bug-p70-new-topic-beside-a-damaged-value.md) | Promise 70: one damaged value stops every new topic |
| [bug-partly-stamped-retry](bug-partly-stamped-retry.md) | KafkaJS's retry of a partly stamped batch was refused once its events were gone (narrowed) |
| [bug-plan-has-hours-too-many](bug-plan-has-hours-too-many.md) | With a plan from the catalog, Spark counted rows of the wrong hours |
| [bug-plan-of-a-topic-made-again](bug-plan-of-a-topic-made-again.md) | A plan from the catalog gave a new topic's files to a client that held the old table |
| [bug-probes-keep-a-slow-store-slow](bug-probes-keep-a-slow-store-slow.md) | Probes kept a slow store slow |
| [bug-protobuf-escape-panics](bug-protobuf-escape-panics.md) | A malformed escape in Protobuf source was a panic |
| [bug-q1-avro-defaults](bug-q1-avro-defaults.md) | Q1: a 5 kB Avro schema made a broker allocate until it died |
| [bug-q10-sql-trusts-footers](bug-q10-sql-trusts-footers.md) | Q10: one flipped bit gave `tarn sql` a short answer with exit 0 |
| [bug-q11-json-compatibility](bug-q11-json-compatibility.md) | Q11: the JSON compatibility check took schemas that refuse old values |
| [bug-q12-accepted-but-no-columns](bug-q12-accepted-but-no-columns.md) | Q12: an accepted schema never became columns |
| [bug-q2-string-becomes-json-text](bug-q2-string-becomes-json-text.md) | Q2: one column held `Oslo` in old rows and `"Oslo"` in new ones |
| [bug-q3-open-a-guess-keeps-its-name](bug-q3-open-a-guess-keeps-its-name.md) | A Protobuf message that is never produced could keep a column's name |
| [bug-q3-protobuf-messages](bug-q3-protobuf-messages.md) | Q3: the produced Protobuf message lost its columns |
| [bug-q4-removed-property](bug-q4-removed-property.md) | Q4: removing a JSON property blanked it in earlier events |
| [bug-q5-table-names](bug-q5-table-names.md) | Q5, T4, X9: a topic's exact name gave another topic's rows |
| [bug-q6-interrupted-commands](bug-q6-interrupted-commands.md) | Q6. An interrupted `tarn produce` or `tarn consume --exit` exited 0 |
| [bug-q7-two-versions-of-a-reference](bug-q7-two-versions-of-a-reference.md) | Q7: a schema got the columns of another version of its reference |
| [bug-q8-silent-statements](bug-q8-silent-statements.md) | Q8. `tarn sql` ran some statements, printed nothing and exited 0 |
| [bug-q9-avro-values-in-the-wrong-column](bug-q9-avro-values-in-the-wrong-column.md) | Q9: three ways in which Avro values landed in the wrong column |
| [bug-queued-commits-time-out](bug-queued-commits-time-out.md) | Commits that were sent together timed out in a healthy cluster |
| [bug-quiet-lanes-swell-the-backup](bug-quiet-lanes-swell-the-backup.md) | An emptied bucket stayed too large, if its lanes had stopped just short of a checkpoint |
| [bug-quota-debt-of-another-user](bug-quota-debt-of-another-user.md) | One user's quota debt muted other users |
| [bug-r1-nearly-full-for-ever](bug-r1-nearly-full-for-ever.md) | R1. A catalog that was nearly full could stay so for ever |
| [bug-r2-tests-that-fail-now-and-then](bug-r2-tests-that-fail-now-and-then.md) | R2. Tests that failed now and then |
| [bug-r4-kafka-go-delivers-a-marker](bug-r4-kafka-go-delivers-a-marker.md) | R4: kafka-go delivered a hole's marker as an event |
| [bug-relay-id-spares-a-limit](bug-relay-id-spares-a-limit.md) | A relay's client id spared any user the limit on new producers |
| [bug-rename-that-changes-only-case](bug-rename-that-changes-only-case.md) | After a rename that changed only case, the column was null in every new row |
| [bug-repair-brings-deleted-events-back](bug-repair-brings-deleted-events-back.md) | A plain repair brought deleted events back |
| [bug-repair-counts-old-holes-as-lost](bug-repair-counts-old-holes-as-lost.md) | A repair counts a restore's holes as lost events |
| [bug-repair-drops-front-files](bug-repair-drops-front-files.md) | A repair of a lost index head dropped a table's oldest files without a word |
| [bug-repair-gives-up-on-one-look](bug-repair-gives-up-on-one-look.md) | A repair gave up objects that were only briefly missing |
| [bug-repair-overlooks-segments-from-before-a-restore](bug-repair-overlooks-segments-from-before-a-restore.md) | A repair overlooks the segments from before a restore |
| [bug-repair-overlooks-segments](bug-repair-overlooks-segments.md) | A repair called events lost whose segments were still in the bucket |
| [bug-repair-takes-rows-that-a-restore-gave-up](bug-repair-takes-rows-that-a-restore-gave-up.md) | A repair took rows that a restore had given up, and overlooked others |
| [bug-repair-takes-starts-that-a-restore-gave-up](bug-repair-takes-starts-that-a-restore-gave-up.md) | A repair took log start offsets that a restore had given up |
| [bug-restore-expires-a-live-group](bug-restore-expires-a-live-group.md) | After a restore, a group that had had members all along was deleted as idle |
| [bug-restore-forgets-a-neighbours-producers](bug-restore-forgets-a-neighbours-producers.md) | After a restore, one topic's setting made another store its events twice |
| [bug-restore-forgets-producers-after-a-fold](bug-restore-forgets-producers-after-a-fold.md) | A restore of a sound bucket forgot producers if a compactor had folded ahead of the transcript |
| [bug-restore-ignores-its-file](bug-restore-ignores-its-file.md) | `tarn restore --from FILE` ignored the file if a restore already waited |
| [bug-restore-ignores-upgrade](bug-restore-ignores-upgrade.md) | `tarn restore --upgrade` was ignored if a restore already waited |
| [bug-restore-keeps-producers-after-the-wait-is-switched-off](bug-restore-keeps-producers-after-the-wait-is-switched-off.md) | A restore kept stale producers if the wait was switched off after the last image |
| [bug-restore-lost-index-head](bug-restore-lost-index-head.md) | A lost head of an index, together with a lost catalog, could not be restored |
| [bug-restore-prefers-a-catalog-that-was-put-back](bug-restore-prefers-a-catalog-that-was-put-back.md) | A restore took a catalog that was put back for the newest state |
| [bug-restore-trusts-one-answer](bug-restore-trusts-one-answer.md) | A restore gave up an object on one wrong answer of the store |
| [bug-restore-undoes-drains](bug-restore-undoes-drains.md) | A restore undid every drain |
| [bug-retries-as-a-weapon](bug-retries-as-a-weapon.md) | Old retries of one topic starved all others', and a writer can check a guess of an event |
| [bug-retry-beside-a-damaged-root](bug-retry-beside-a-damaged-root.md) | A retry timed out for as long as its table's root was damaged (narrowed) |
| [bug-s1-one-client-fills-the-catalog](bug-s1-one-client-fills-the-catalog.md) | S1, P9: one client filled the catalog, and stopped every topic |
| [bug-s3-sql-writes-past-its-disk](bug-s3-sql-writes-past-its-disk.md) | S3: the console's SQL wrote files, past `--max-disk` |
| [bug-s4-catalog-ports-trust-browsers](bug-s4-catalog-ports-trust-browsers.md) | S4, P15: the catalog's ports answered a foreign page |
| [bug-settings-written-back-pin-the-table](bug-settings-written-back-pin-the-table.md) | Writing a topic's settings back gave its table a retention of its own |
| [bug-silent-broker-costs-two-timeouts](bug-silent-broker-costs-two-timeouts.md) | Open: a broker that goes silent can cost a franz-go producer more than one timeout |
| [bug-small-wrong-answers](bug-small-wrong-answers.md) | Nine small answers were not Kafka's |
| [bug-some-avro-schemas-are-refused](bug-some-avro-schemas-are-refused.md) | The registry refuses a few schemas that Apache Avro takes (open) |
| [bug-some-json-refs-are-refused](bug-some-json-refs-are-refused.md) | The registry refuses some valid `$ref`s (open) |
| [bug-some-of-confluents-files-are-not-built-in](bug-some-of-confluents-files-are-not-built-in.md) | Some of Confluent's Protobuf files are not built in (open) |
| [bug-spark-cache-hides-new-events](bug-spark-cache-hides-new-events.md) | With Spark's default cache, `live` does not show new events |
| [bug-sql-box-names-threads-mappings](bug-sql-box-names-threads-mappings.md) | The SQL box told which files exist, and let threads and mappings past its bounds |
| [bug-suspects-without-a-fix](bug-suspects-without-a-fix.md) | Suspects from reading `0abc5be` that got no fix of their own |
| [bug-sweep-deletes-what-a-restore-lacks](bug-sweep-deletes-what-a-restore-lacks.md) | After a restore from an old file, the sweep deleted the only copy of events |
| [bug-t1-one-machines-clock](bug-t1-one-machines-clock.md) | T1: one machine's wrong clock and a short cut expired every topic |
| [bug-t2-unreadable-merge](bug-t2-unreadable-merge.md) | T2: a merge wrote a file that could not be read, and the good ones were deleted |
| [bug-t3-quiet-spark-stream](bug-t3-quiet-spark-stream.md) | T3. A Spark stream that had read everything died when its topic was quiet for a grace period |
| [bug-t5-delete-records-starves-commits](bug-t5-delete-records-starves-commits.md) | T5: frequent DeleteRecords kept a table from committing |
| [bug-t6-live-never-finishes](bug-t6-live-never-finishes.md) | T6: `live` timed out for ever on a tail of a few megabytes |
| [bug-t7-time-travel-after-expiry](bug-t7-time-travel-after-expiry.md) | T7. Time travel gave the wrong rows once retention had run on a quiet topic |
| [bug-t8-millions-of-headers](bug-t8-millions-of-headers.md) | T8: events with millions of headers took a compactor past its memory |
| [bug-t9-negative-zero](bug-t9-negative-zero.md) | T9. Spark's `min()` of 0.0 and 12.5 was -0.0 |
| [bug-the-check-of-an-absence-never-ended](bug-the-check-of-an-absence-never-ended.md) | After one absence, every commit waited a second |
| [bug-topic-named-like-a-file](bug-topic-named-like-a-file.md) | `tarn sql` took the topic `"orders.json"` for a local file |
| [bug-topic-named-like-a-view](bug-topic-named-like-a-view.md) | A topic that is named like one of DuckDB's views gave that view's rows |
| [bug-transcript-delays-consumers](bug-transcript-delays-consumers.md) | Waiting for the transcript made events late for their consumers |
| [bug-two-owners-after-a-lost-reply](bug-two-owners-after-a-lost-reply.md) | A KIP-848 partition could have two owners after a lost reply |
| [bug-undrained-broker-dismisses-clients](bug-undrained-broker-dismisses-clients.md) | A broker that was back in the routing closed its new clients' connections |
| [bug-union-branch-is-split](bug-union-branch-is-split.md) | A branch of an Avro union that was widened or renamed was split between two columns |
| [bug-union-takes-a-members-column](bug-union-takes-a-members-column.md) | A union took the columns of the members of the record that it had been |
| [bug-upgrade-returns-before-the-transcript](bug-upgrade-returns-before-the-transcript.md) | `tarn upgrade` returned before the bucket had an image of the new level |
| [bug-used-numbers](bug-used-numbers.md) | Used sequence numbers still passed for a retry, by their timestamps or once their events were gone |
| [bug-v1-damage-spreads](bug-v1-damage-spreads.md) | V1, P3: one member's damaged byte spread to all, and to the backup |
| [bug-v2-costly-values](bug-v2-costly-values.md) | V2 (P5): one small request stopped the tables of every topic in its band |
| [bug-v3-live-refuses-many-entries](bug-v3-live-refuses-many-entries.md) | V3, P8: `live` was refused after 100,000 entries, however few their bytes |
| [bug-v4-damaged-manifests](bug-v4-damaged-manifests.md) | V4, P6, P7: one bad or lost manifest stopped a table, or crashed compactors |
| [bug-v5-no-checksum-into-the-only-copy](bug-v5-no-checksum-into-the-only-copy.md) | V5: no checksum followed an event into its only copy |
| [bug-values-one-field-in-two-columns](bug-values-one-field-in-two-columns.md) | A field that was renamed, retyped or given a default was null in some rows |
| [bug-values-smaller-findings](bug-values-smaller-findings.md) | Smaller findings about types and values |
| [bug-w1-first-batch-twice](bug-w1-first-batch-twice.md) | W1: Java stored an event twice after one broker's pause |
| [bug-w10-many-deletions](bug-w10-many-deletions.md) | W10: deleting many topics held up every producer |
| [bug-w11-long-lag-refuses-producers](bug-w11-long-lag-refuses-producers.md) | W11: with short flushes and a long `table.lag.ms`, a healthy cluster refused producers |
| [bug-w2-topic-made-again](bug-w2-topic-made-again.md) | W2: a topic that was made again killed librdkafka, for all its topics |
| [bug-w3-quiet-day](bug-w3-quiet-day.md) | W3: after a quiet day, Sarama, kafka-python and KafkaJS failed to produce |
| [bug-w4-idle-connection-holds-memory](bug-w4-idle-connection-holds-memory.md) | W4: one idle connection held the memory for producing |
| [bug-w5-returning-crowd](bug-w5-returning-crowd.md) | W5: idle producers that returned together were refused for ever |
| [bug-w7-batches-swell](bug-w7-batches-swell.md) | W7: valid batches swelled eightfold outside the memory budget |
| [bug-w8-made-up-producers](bug-w8-made-up-producers.md) | W8: made-up producer ids grew a lane's state without a bound |
| [bug-w9-sixth-batch](bug-w9-sixth-batch.md) | W9: Java was told that a stored event had failed |
| [bug-why-a-transaction-is-refused](bug-why-a-transaction-is-refused.md) | Java never showed why a transaction was refused |
| [bug-wide-event-hides-fields](bug-wide-event-hides-fields.md) | One event with thousands of keys kept the other fields of its fold from getting columns |
| [bug-wide-integer-rounded-silently](bug-wide-integer-rounded-silently.md) | An integer beyond 64 bits was rounded in its column, and was nowhere else |
| [bug-widening-stops-a-stream](bug-widening-stops-a-stream.md) | Open: a running streaming read fails when a column widens |
| [bug-with-before-an-insert](bug-with-before-an-insert.md) | `WITH … INSERT` was a syntax error in `tarn sql` |
| [bug-x1-sql-reads-any-file](bug-x1-sql-reads-any-file.md) | X1: the console's SQL read and wrote any file |
| [bug-x10-old-password](bug-x10-old-password.md) | X10: the old password outlived a change by `kafka-configs` |
| [bug-x11-keys-from-open-days](bug-x11-keys-from-open-days.md) | X11: securing an open folder kept the store's keys |
| [bug-x12-leaks-of-names](bug-x12-leaks-of-names.md) | X12: two leaks of names |
| [bug-x2-dead-lanes](bug-x2-dead-lanes.md) | X2, W6: creating and deleting a wide topic spoilt a cluster for good |
| [bug-x3-enum-in-every-field](bug-x3-enum-in-every-field.md) | X3: one accepted schema put a compactor in a crash loop |
| [bug-x4-small-request-kills-a-broker](bug-x4-small-request-kills-a-broker.md) | X4: one small registry request killed a broker |
| [bug-x5-schema-spins](bug-x5-schema-spins.md) | X5: one registry request spun for ever |
| [bug-x6-patterns-exhaust-memory](bug-x6-patterns-exhaust-memory.md) | X6, G4: regular expressions in heartbeats exhausted a broker's memory |
| [bug-x7-half-requests](bug-x7-half-requests.md) | X7: a silent stranger shut everybody out of an HTTP port |
| [bug-x8-console-tail](bug-x8-console-tail.md) | X8: the console's live tail killed a broker |
