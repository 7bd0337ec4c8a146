# Staying within S3's limits

**Status:** stands.

## The problem

S3 allows a key range 3,500 writes and 5,500 reads a second, and splits a busy range only slowly. Three times the peak needs 9,000 GETs a second of the log (computed).
Segments already go to 16 folders by their hash, since [chains](chains.md). But the stand-in store had no such limit, so no run could show whether that is enough.
And each twin that lost was cancelled, which closes an HTTP/1 connection. **Nothing here has run on Amazon.**

## The stand-in's budget

A range is a key's first two folders: `log/3/`, `tables/<id>/`. That is a bucket which S3 has had time to split. **A new bucket, which is one range, is not modelled.**
[An earlier version](set-aside/key-ranges.md) gave each of a table's folders a budget, which nothing in Amazon's documents supports.

The nodes do not talk: each takes a request of its own for one on every node. One hot key would then get only a node's share, so beyond 16 a second its requests count once.

| Names, on 1 node and on 20 | Load a second | Refused |
|---|---|---|
| One folder | 2,000 PUTs, as many deletions, 10,000 GETs | 22 to 28% |
| **16 folders** | 6,500, as many, 32,500 | None |
| 64 folders | Not built again | They would only make a busy listing four times as many requests |

## SlowDown

Pacing is taken from that earlier version, where it cut the calls over 3 s from 234 in 17,000 to none. A node paces one kind of request to one part of the bucket
once a tenth of its answers are SlowDown, at 1.15 times what was lately accepted, and sends no twins meanwhile.

## Twins and connections

On one core, with client and server in one Go process, RSA-2048 and no network (300 requests each):

| A GET over TLS | ms |
|---|---|
| One byte, on a new connection | 2.41 |
| One byte, on a kept one | 0.05 |
| 256 KiB; 1 MiB; 2 MiB, on a kept one | 0.33; 1.24; 2.69 |

A PUT's twin has sent its body when it loses, so letting it finish costs nothing but its memory. It now has 400 ms, which on `standard` is enough for 96% (computed).
A GET must read its body to keep its connection. By processor time that would pay up to 2 MiB, but such reads have two twins, so it would triple what a broker downloads.
So GETs finish up to 256 KiB, where the bytes cost a seventh of a handshake. **A larger GET's twin still costs a connection.**

## What breaks next (computed)

Deletions go in listing order, so each request falls on one range. Ten times the peak gives a range 6,000 of them in each pass, against a budget of 3,500.
The first refusal then paces all of that node's deletions at 1,500 a second, where it needs 6,500. That pace must then be kept for each range.
