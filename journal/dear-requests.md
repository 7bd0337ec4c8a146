# Small requests with dear answers: count the work, and take turns

**Status:** stands.

## The problem

We searched for work that a request's bytes do not bound. Times are CPU time on a busy machine. "Stopped" means that the trial was
ended at 8 s or at 1.5 GiB.

| Input | Before | After |
|---|---|---|
| Avro defaults that fill each other in, 4.5 kB | Stopped at 8 s | Refused in 45 ms |
| An Avro namespace or a Protobuf message name of 100 kB | Stopped at 1.5 GiB | Refused |
| One schema under 256 names; 250 Avro references that share one | Stopped at 1.5 GiB | Refused |
| Four ways to make one step of a JSON comparison dear | Stopped at 8 s | 0.7 s at most |
| A JSON definition used 4,000 times; 5,000 Avro branches of one name | Stopped at 8 s | 0.6 s at most |
| 6,000 Protobuf messages that each need one large one | Stopped at 1.5 GiB | 0.5 s |
| A subscription of 21 kB of `x{1000}` | 1.5 GiB for each compilation | Refused |
| 40 groups that keep changing allowed patterns, among 1,000 topics | A bystander's p99 was 2.1 s | 0.5 s |
| 50 requests for 5,000 unknown groups, abandoned | 3.1 GiB, and a p99 of 15 s | 259 MiB, 0.6 s |
| Creating and deleting topics without rest | A p99 of 1.6 s | 0.9 s |

## Options for schemas

- **A deadline.** The libraries cannot be cancelled, and a verdict would depend on the machine's load. Argued only.
- **A process of its own**, which the kernel bounds. It would hold for inputs that nobody has thought of, but each producer's start would pay for it. Argued only.
- **Counted work**, in our own walks and before the libraries run, with few parses at once. We took this (0e85dba, d00f07b). It bounds only the ways that we found.

## What is left

Every deletion of a topic fails the writes that all nodes have under way, because they compare one guard. Pacing (ebf9e80) is for each user
and broker, so it did not hold many users, super users or open clusters. Now no node moves the guard within 20 ms of its last move,
whoever made that, which is time for a failed write to be made again. A guard for each lane would end it altogether.

Lanes are never used again, so a client that creates and deletes topics makes the highest lane grow without bound. The sweep, the scrubber,
backups and the assignment of bands all walked every lane that had ever been used. They now walk those in use, and the sweep probes each
run of dead lanes with two reads, however long it is.

## Wrong guesses

Switching `ack.after.transcript` moves the same guard, but left the p99 at 0.5 s. Floods of ListGroups, FindCoordinator, DeleteRecords and
loads of `live` did no harm. We had allowed Avro references 8 MiB of repeated text, which took 727 MiB; it is now 2.
