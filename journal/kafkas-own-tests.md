# Kafka's own tests run on Tarn

**Status:** stands.

## The problem

Our tests of the protocol check what we thought Kafka does. Kafka publishes its compiled tests, but they start brokers inside their own JVM.

## Options

| Way | Verdict |
|---|---|
| Port them to Go | Hundreds of tests, and our reading of each again. Not built |
| A runner that reads their annotations, and starts `tarn up` itself | A first trial did that, and passed 424 of 518 at format level 1. It has to imitate JUnit's parameters and lifecycle |
| **JUnit's own launcher, with the helpers that start brokers replaced** | No test or assertion is changed. A Go test starts each cluster with the usual harness, so a node's panic fails the run too |

It takes about ten minutes on four cores, so it is `make test-kafka`, outside CI. Its classes are not exactly the trial's, so the counts cannot be compared one to one.

Of 563 cases, 83 are expected to fail, and 95 more tests are left out. The last whole run passed 478: see the end of this entry for the other two.

Twelve tests name a fixed address, one of them beyond loopback. They are never run. Tests that loop over all versions of a request stop at the newest that Tarn serves.

## What they found

- ConsumerGroupDescribe left out the partitions that a member was still giving up, so for a while nobody seemed to own them.
- CreatePartitions took an assignment of the wrong length.
- DescribeConfigs left out settings of compaction and timestamps unless they were set.
- Only `cleanup.policy` could be appended to, and it could not be emptied.
- Errors did not name the missing group, the assignors that there are, or the records with a bad timestamp.

## What stays

Each failure has its reason in `test/kafkasuite/expected-failures.txt`. None shows a wrong event or offset, but a test stops at its first difference, so what it would check later is not known.
Where only an error's words differ and ours say as much, we kept ours.

`testResetOffsetsAllTopicsAllGroups` and `testResetOffsetsToEarliestOnTopics` send hundreds of events of 100 KB, five at a time, within Kafka's limit of 60 s. With acknowledgements of 0.4 s that is close.
In three runs on busy cores the first ran out twice, and the second once. They are not listed, since they should pass.
