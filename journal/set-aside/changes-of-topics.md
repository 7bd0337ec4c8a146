# A change of topics costs what has changed

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## The problem

Creating 10,000 topics took ten minutes: 12 ms each among a thousand, and 132 ms among ten thousand. Each was a transaction of its own, after which every node
listed all topics' keys and indexed all topics anew. With 240 nodes that is 2.4 million keys read for one change. Subjects were followed in the same way.

## Options

| Option | Why, or why not |
|---|---|
| Apply the watch's events | One lost event would spoil the copy for good, and topics decide what is deleted. Nodes do not watch subjects at all |
| The last changes' names inside `topics/free` | Restores and the sweep write that key too, and each would have to keep the list right. Every change would rewrite all of it |
| etcd's filter by revision | The server still loads every value, and deletions do not show |
| **A list of keys for each change**, stored under the sentinel's revision before it | Chosen. The lists form a chain, so a writer that leaves none, or a damaged one, shows as a gap, and the node reads everything as before |

Beside that, up to 100 topics of a request share a transaction, and a node copies its indexes as blocks of memory and then enters only the topics that differ.

## What it gained

`go run ./bench/counts -topics 10000`, in requests of 200, on two brokers and four busy cores: **9.1 s**, in one run.

| Part | By itself |
|---|---|
| Lists | Two changes among 1,000 keys cost a node 5 items, and not 1,003. That is counted by a test |
| Shared transactions | 100 for 10,000 topics |
| Copied indexes | Not timed apart. With the lists, a change costs a node 0.6 ms among 1,000 topics and 5 ms among 10,000 (`BenchmarkChangeAmong`, on a busy machine) |

## What is left

The catalog's work follows the change, but a node's still grows with the topics, at about half a microsecond each. A persistent tree would end that, and make every
Produce and Fetch pay for a slower lookup. A node takes all changes of 20 ms or more together, so we left it.

A client that creates one topic in a request, and waits, needs 170 ms for each, because the answer waits for the bucket. The same holds for a schema. Requests side by side share that wait.
