# How readers get at the store

**Status:** partly. Temporary keys stand. Spark and Flink get signatures in their place ([remote-signing](remote-signing.md)).

## The problem

Engines read table files from the bucket themselves, and the catalog used to give them the brokers' keys. Those open every segment,
and a segment holds all topics. So an ACL on a table meant nothing while any table could be loaded.

The layout already helped. All that a reader opens (metadata, manifests, data, and the tail of `live`) is under `tables/<topic id>/`,
and the only other thing there is that table's own index. `TestAReadersKeysOpenOneTableAndNothingElseInTheBucket` tries every object
of a real cluster's bucket, and fails when a table's folder gains a new kind of object.

## Options

Only the chosen one was built. The others failed on what engines can do or on where the bytes go, and not on speed.

| Design | Rights end | Against it |
|---|---|---|
| **Temporary keys from STS, narrowed by a session policy** | Within 15 minutes | Needs STS, and a role |
| Remote signing: the engine asks a broker to sign each request | At once | A call to a broker for every GET, and by their sources neither DuckDB, ClickHouse nor PyIceberg's default reader does it |
| An S3 gateway in the brokers | At once | Every scanned byte passes through the nodes that take produces, so a large query becomes a threat to the stream |
| Presigned URLs in the manifests | When they expire | Manifests are shared and never change. Each load would rewrite them all |
| Engines bring their own keys | As the store says | Two sets of rights to keep in step |

The last is kept as what happens without `--engine-role`, since it needs no code. The stand-in learned AssumeRole, so `tarn up --secure`
runs the code that Amazon would get. Its token is the session itself and the secret key is a MAC of that, so its nodes share no state.

Keys are kept for each user and table, and not for the table alone. That is more calls to STS, but the store's log then says who read.

## What the engines did

With keys that last 20 s, a table was loaded, and read only after they had expired.

| Engine | Result |
|---|---|
| Spark 4.1, Iceberg 1.12 | Renewed them. Without `client.refresh-credentials-endpoint` in the table's config it failed |
| DuckDB 1.5.5 | Failed on 400 `ExpiredToken`. With the stand-in changed to say 403, it renewed them and finished |
| PyIceberg 0.12 | Not tried: nothing in its source reads the keys' expiry |

DuckDB is worse than that. It keeps a secret from every transaction, and picks among them by name, so a new query can sign with expired
keys. Twelve of twelve sessions that read `live`, waited and read `tables` then hung, on a lock inside its own file cache. Nothing that the
catalog sends decides which secret wins. Dropping the old secrets cures it, and switching its renewal off makes the hang an error.

We expected DuckDB to renew, since it has the code. The stand-in keeps the 400, because Amazon documents that status, and a test that
passed only here would mislead. So the life is a flag, and the default stays short: it is how long a dismissed reader can go on.

## Also wrong at first

- Java renews its token by exchanging it for another. Allowing that would let a stolen token live for ever, so every grant takes the password.
- PyIceberg's `ssl.cabundle` is ignored when `REQUESTS_CA_BUNDLE` is set, so the snippet uses the variable.
- Under TLS the stand-in's injected reset was an orderly close, which Spark does not retry: 2 of 8 scans failed on the profile `storm`. With a real reset, none of 14.
