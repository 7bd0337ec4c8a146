# Keys for the store, and a first run on Amazon

**Status:** [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## The problem

Tarn has never run on Amazon, so its code was read against Amazon's SDK and guidance, and tried against mocks.
The worst finding: with a web identity the SDK renews keys only once they have expired. It makes one shared request for all callers and strips
their deadlines from it, and Tarn's HTTP client had none of its own. A mock STS that left one request open stopped every PUT for the five minutes of the trial,
with "no answer in time", which blames the store. The agent of Pod Identity is asked through yet another client, also without a timeout.

## Options

| Option | An unanswered request | An outage of STS | Built |
|---|---|---|---|
| A timeout on the client alone | Every call waits 4 s | Stops the node at the moment of expiry | As a part of the last |
| The SDK's `ExpiryWindow` as well | The same | Stops it *earlier*: the window only moves the expiry, and good keys are thrown away | No, read from its source |
| A keyring in front of the SDK | Nobody waits | Unnoticed for half the keys' life, 30 minutes by default | Yes |

## The choice

`keyring` renews in the background from 40 to 50% of the keys' life, and every 10 to 20 s while that fails: at most 24 fetches a second from 240 nodes with one bucket.
A use starts the renewal, so an idle `tarn-sql` asks nothing and no goroutine needs an owner. Keys are dropped only when the store refuses them, never by the node's clock alone.
It also replaced the two other caches, of lent keys and of S3 Express's sessions. Every call to a log bucket used to wait for a new session once in four minutes.

In virtual time, with the key service hung for 70 minutes, none of 4,200 uses waited. It costs one uncontended lock for each request.

## The smaller ones

| Finding | Change | Checked on |
|---|---|---|
| Pod Identity's tags pass on to a chained role | `sts:TagSession` in both policies | Documents only |
| Those tags are reported to take 74% of the room of a session policy | On `PackedPolicyTooLarge` the lender drops its KMS statement, and then names the tags | A mock |
| Lent keys could not read SSE-KMS objects | `kms:Decrypt`, through S3 only. Imitations of S3 do not get the statement | A mock |
| Each cancelled attempt costs a full TLS handshake and a search through five DNS suffixes | Session tickets, and `ndots` of 2 in the chart. Losers already linger. A store with a private authority gets no tickets | A mock. The gain was not measured |
| Google's front end rewrites a signed `Accept-Encoding`, and Oracle refuses CRC32 on a bulk delete | That header is not signed, and deletes carry CRC32C | A proxy before the stand-in |
| The clock's witness was wrong in China, and with FIPS or IPv6 | The SDK finds the address | The SDK's rules |
| Up to at least 3.6.12, etcd's quota ignores nested puts. 3.6.9 tells its status only to root | A member before 3.6.18 gets no calls, and the error says so | A mock. 3.6.13 to 3.6.17 were not read, and may be refused needlessly |

A warning about etcd was the other option. But before 3.6.9 a read can be stale, and a full etcd that goes on growing is found too late.
