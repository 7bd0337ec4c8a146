# One user's costly tail held up everybody's small union reads

**How it showed.** An independent tester of the promises saw union reads slow down beside a flooding client, on an overloaded machine. We then timed a bystander's loads of `live` for 15 s beside three attacks, on two cores.
Alone they took 0.4 s. `compressed-batches` changed nothing. `request-flood` made it 0.8 s, with the attacker on the same cores. Beside `abandoned-loads` the longest took 9 to 25 s in four runs, and one failed.

**Cause.** A tail counted as small by its bytes. Half a million empty messages of 990 columns are few bytes and over twenty seconds of work, which was done on the one core that a broker of four keeps for small tails.

**Fix.** A small part may cost four million excess column entries. If it needs more, it is folded again with the large ones. In three such runs on a busier machine the median was 0.4 to 0.5 s, and the longest 0.8, 1.3 and 4.5 s. None failed.

**Cost.** Such a tail loses some tenths of a second, its segments are read twice, and it can wait behind large tails.

**Test.** `TestASmallTailThatIsMuchWorkIsFoldedWithTheLargeOnes`, in `internal/table/live`.

## Still open

Users share the places for parts, but within each of the two queues the memory and the cores go to parts in the order of their coming. So a large tail waits behind another user's large or costly ones:
`TestALargeTailDoesNotWaitBehindAnotherUsersLargeTails`. By reading, a small one likewise waits behind another user's many small ones, though each of those is short.

No fix was built. Passing a core on in the middle of a file was argued, and can deadlock: a file that waits for a core may hold the encoder's permission to use more memory, for which the core's holder waits.
It needs a share of the encoder's memory and cores for each user, and compactors use the same encoder.
