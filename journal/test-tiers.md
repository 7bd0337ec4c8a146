# Two tiers of tests

**Status:** stands.

**The problem.** `make test` took 99 minutes on two cores, and needed Python, Java, Maven and Node.js. It is to take 15 at most, build included, with only Go and a C compiler.

**Where the time went.** Most tests on real processes take under 3 s of a core and otherwise wait, yet two cores ran one cluster at a time, with the race detector. Compiling and linking
everything from nothing costs about as much as all the quick tests together.

| Option | Result |
|---|---|
| A list of the quick tests, or build tags | New tests would be left out unless somebody added them, and tagged files go unvetted. Not built |
| **`go test -short`, with a test opting out in its first line** | Chosen (`test/tier`) |
| **Packages start together and share a limit on clusters, by file locks** | Chosen: six on two cores. A limit in each package leaves cores idle behind its longest test |
| **No debugging information** | Chosen. A cold build of all tests took 465 s of CPU, against 534 |
| `GOGC=400` for the compiler | 534 s against 558, and both figures above have it. Not worth a flag |
| **`go vet` and staticcheck only in `test-all`** | Chosen: they took 63 and 128 s of CPU |

**Runs** on two-core virtual machines with empty caches, whose speeds differ widely. Features were being added in between.

| Commit | Machines | Seconds |
|---|---|---|
| `5397c59` | 8 | 527 to 702 |
| `8ffd9dc` | 8 | 518 to 784 |

None of these passed: each of those commits had one test that always failed, since mended. Eleven more tests, about 95 s of CPU, then moved to the slow tier.
`53668f9` then passed on all of ten machines, once on each, in 577 to 710 s.

**What two busy cores found**, besides a catalog member that could hang at its start:

- In Tarn: a client that started with the catalog sent its first commits through a follower (8 of 72 runs; then 0 of 72). A client counted as a stranger for a moment after it had logged in.
  Freed room in the catalog could go unseen while etcd closed its old reader.
- In the tests: a deadline that began before the test's turn; a proxy that waited for a reply where the store had drawn a reset; and a retried put whose first try landed late.

**Wrong guesses.** `-short` is not ours alone: rapid then runs a fifth of its checks and half their steps, which weakened every property test and made one fail for want of coverage. The Makefile
undoes that. And `go list` with an import path that ends in `...` downloads every module in `go.mod`.
