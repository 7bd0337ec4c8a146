# Simulating whole clusters

**Status:** stands.

**Problem.** `tarn chaos` makes one fault in three seconds on a whole machine. A race between two rare faults needs thousands of runs.

**Choice.** Run the real brokers and compactors, and the very clients and checker of `tarn load`, in a `testing/synctest` bubble.
Writing a smaller workload for the simulation would have made a second checker to trust. `load.Config` needed six settings instead.

**Cost.** 240 seeds took 200 CPU-seconds on a busy machine, for about 58 simulated seconds each; later, 10,000 took 0.4 s each.
The profile was flat but for Iceberg manifests, whose writing took 15%. Each process runs with `GOMAXPROCS=1`.

**What it gives up.**

- Goroutines are scheduled as Go pleases, so a seed repeats its faults but not always its failure. Each failure prints a diary of
  faults and warnings. That was enough to write a deterministic test for each bug so far.
- A goroutine cannot be stopped, so a pause shuts the process's doors while its timers run on. That is harsher than SIGSTOP in
  one way: a request can leave after its context has ended.
- etcd cannot run in a bubble. Catalog members, their disks and the S3 client are left to `tarn chaos`.

**What made faults count.**

- *Traps.* A fault at a random moment rarely lands between an upload and its commit. So a kill, a pause or a stall can be tied to
  just before or after a chosen kind of call.
- *A hasty horizon.* The horizon trails by ten seconds, so only long stalls meet the fence. One fault raises it to the current
  generation, which safety must not depend on.
- *Few kinds at a time.* Two seeds in three draw from a random few kinds of fault.
- *Cold brokers at the end.* A broker's cache hides a lost segment, so all are restarted before the last read.
