# Google Cloud Storage and Azure Blob Storage

**Status:** [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## The problem

Azure has no S3 interface. Google's needs lasting HMAC keys, and is reported to refuse the checksum headers that Tarn sends. So Tarn ran on neither.

## Options

| Option | `bin/tarn` | Packages | Verdict |
|---|---|---|---|
| Before | 92.4 MB | 930 | |
| `cloud.google.com/go/storage` | +24.6 MB, merely imported | +284 | It links xDS and a metrics exporter into every broker |
| `gocloud.dev/blob` | Not built: it contains the above | | It also hides the `Date` of replies, on which leases rest |
| Hand-written requests | Not built | | Signing and credential chains are what a library is for |
| Google's generated JSON client, and `azblob` with `azidentity` | +7.5 MB for both, in use | +161, which compile in 28 s of one core | Chosen. Google's is in maintenance mode and marked as superseded, but the larger library makes its own HTTP calls through it |

A `driver` makes one attempt of each kind of request. Hedging, budgets, pacing, ranges, the check of a listing's order and [the keyring](store-keys.md) stay in one place.
The bucket's name became a URL, which already reached every place that writes an Iceberg location. So no stored format changed. The type is still called `S3`, and the flags `--s3-...`.

**What S3's users pay.** A 4 KiB PUT makes 520 allocations for 519. Its time, alternately on a busy machine, was 130, 182 and 188 µs before, and 152, 197 and 163 after.
Packages allocate 0.3 MB more at the start. Idle brokers' own memory was 20 and 29 MB before, and 23 and 27 MB after, with 2 MB more of the shared program.

## What Tarn assumes of a store

(m) is from memory. The rest is from the makers' documents, their SDKs, or replies that others have recorded.

| Assumption | Google | Azure |
|---|---|---|
| A finished write shows in every read and listing | Yes | Yes, but not at a secondary endpoint (m) |
| Listings are in name order | Yes | Not with a hierarchical namespace, which also lists folders. Its entries have a `ResourceType`, and the first one fails the listing |
| A listing can start at a name | `startOffset` | `startFrom`. `azblob` 1.8.0 takes that option and silently drops it, so 1.8.4 is needed. Azurite 3.35 ignores it |
| Replies carry the store's time | `Date` | `Date` |
| A damaged body is refused | CRC32C | MD5 |
| "No such object" differs from any other 404 | Only in its wording. With another wording, as the emulator's, a listing decides | `BlobNotFound` |
| Conditional writes | Not needed | Not needed |
| A name can be written twice at once | **Once a second.** The loser of a race may get a 429, which must not slow the node. Probes share 64 names, so they write only if the object is absent | Yes (m) |
| Bulk deletes | A request for each name, 128 at once | The same. Its batches were left unused, to have one path |
| The rate | About 1,000 writes a second at first, deletes included, which is half of the peak's | 20,000 requests a second for an account (m) |
| Keys for one table's folder | Downscoped tokens could do it (m), but no emulator has them | A signature for a folder needs the hierarchical namespace (m) |

So `--engine-role` is refused on both, and engines bring their own credentials.
With an account's key, Azure refuses a node whose clock is 15 minutes off (m), and Tarn does not sign again as it does for S3.

## What ran

On fake-gcs-server 1.56.1 and Azurite 3.35.0: the store's contract, and a cluster that loses its catalog with events that only segments hold.
By hand on each: `tarn load` at 1,500 events/s for 25 s with a grace period of 10 s, and `tarn check`, with no violation; and PyIceberg on `tables` and `live`.
On Azure it needs its default `adlfs`, since its PyArrow reader misreads `container@account`. Tokens, throttling and damaged bodies have met only mocks.

**A wrong guess.** Brokers still handed engines S3 keys for a table at Google, which `tarn sql` then refused. They now refuse those keys at their start.
