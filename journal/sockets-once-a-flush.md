# Producers' sockets are read once a flush

**Status:** stands.

## The problem

With every broker taking writes, a request holds about three events. In the fleet's shape a broker spent 44 µs on an
event, and most of its profile was the scheduler, `epoll`, and one `read` and one `writev` for each request. Yet
nothing happens to a request between its arrival and the next flush.

## The design

A connection that has two Produce requests unanswered, and sends under 1 MB/s, joins the Writer's next `Turn` and
sleeps. Its socket's low-water mark is raised, so that packets wake nobody. Just before the flush the Writer wakes
all of them, and waits until they have submitted what has arrived, for 20 ms at most. The replies of one turn share a write.
It lies under TLS, so it works the same there. Other systems than Linux read as before.

| Rule | Why |
|---|---|
| Two requests unanswered | A client with one at a time waits for each. An idle broker flushes for it at once, which sleeping would undo |
| Under 1 MB/s | A heavier connection is worth waking for, and could fill its receive window between flushes |
| 20 ms at most | A connection may be held up in its turn by a quota or by memory. It then misses that flush, alone |

## Options

The fleet's shape, 16 writers, a flush every 200 ms, one run each on a busy machine:

| | Broker µs an event | p50 / p99 ms |
|---|---|---|
| Read as it arrives (523bb91) | 43.8 | 256 / 500 |
| Read once a flush | 19.4 | 268 / 516 |

Argued and not built: `io_uring` or an `epoll` loop of our own make each call cheaper, but the cost was the waking.

## Wrong guesses

- [broker-cpu](broker-cpu.md) rejected this unbuilt, for 25 ms of latency. A turn's reading runs on all of a broker's
  cores, and is a fraction of the work that it replaces.
- The first rule for heavy connections looked only at the bytes of the last turn. Such a connection was woken, read
  once, and slept again, so it stayed paced. The rule now looks at the last second.
