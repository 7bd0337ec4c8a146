# What the first fixes of level 5 cost the main job

**Status:** a record of runs.

Several fixes add work to the main path: a claim says how far its band is committed, rights are read again, a stored block is summed twice, and a waiting fetch copies its events. Their entries say what each costs by reasoning. This is all of them together; none was timed alone.

`bench/shape --zones` ran on `8a7b0f77` and on `f249063e` in turn, on an idle machine of 32 cores. That is Larkfield's traffic at 120,000 events a second, with its hot keys, on 15 brokers in three zones. Every answer was checked, and no run had a violation.

| | `8a7b0f77` | `f249063e` |
|---|---|---|
| Events for each CPU second of the servers | 17,541; 18,857; 21,673 | 19,732; 22,227; 21,749 |
| Send to consume, p99 in ms | 518; 539; 507 | 494; 503; 499 |
| Longest table lag in s | 9.6; 10.3; 11.5 | 8.7; 10.7; 11.2 |
| Largest broker in MiB | 1,231; 1,136; 1,270 | 1,294; 1,298; 1,359 |
| Bytes in tables for each event | 129.6; 129.6; 129.5 | 130.7; 130.6; 130.3 |
| Segments a second | 75; 75; 60 | 75; 60; 60 |

No loss of speed shows. Nor does a gain: the CPU follows how many segments a run happens to write. The largest broker took about 5% more memory, and tables under 1% more room.

With faults, nine brokers in three zones carried 30,000 events a second for 100 s, through ten kills and pauses of brokers, compactors and catalog members. All 3,000,000 events were acknowledged, and in their tables. The p99 was 1.9 s, on a busy machine.

## The later fixes

Two more comparisons had the same method, and no violation either. The second lacks the last few fixes.

| | `ae9e09f3` | `225cc81e` | `225cc81e` again | `0a17e2bc` |
|---|---|---|---|---|
| Events for each CPU second | 16,900 to 20,800 | 18,500 to 22,000 | 18,755; 20,868; 21,988 | 18,709; 21,692; 22,017 |
| Send to consume, p99 in ms | 498 to 530 | 496 to 504 | 523; 492; 509 | 503; 511; 494 |
| The worst p99.9 in ms | 641 | 702 | 710 | 622 |
| Longest table lag in s | | | 7.9; 7.9; 8.0 | 8.2; 7.4; 10.1 |
| Largest broker in MiB | | | 1,319; 1,312; 1,291 | 1,251; 1,252; 1,424 |

**Not measured:** TLS and logins, replays, `live` at scale, and the full fleet.
