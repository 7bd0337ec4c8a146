# shred, evolve and infer

**Status:** stands.

**The problem.** `format/shred` had over 15,000 lines. The code that relates a schema's versions shared a package with the walks over bytes, and could reach every field of a Shredder. In two places it did:
it built half a Shredder's `fill` to check a Fill, and it read which plan a Shredder had followed.

| Option | Verdict |
|---|---|
| Split by files | Tried, with a tool that follows each identifier. It exported 212 names, among them the Shredder's vectors, `field` and `fill` |
| **Split by declarations: what reads a Layout stays, and what makes one moves** | Chosen. 160 names are exported, and none is a Shredder's. The two places became `Fill.IsSound` and `Sighted.Fit` |
| A fourth package for the Layout alone | Argued. It would take most of those names out of `shred`, but over a hundred files name `shred.Schema` or `shred.Layout` |

`infer` imports `evolve`, which imports `shred`. They have about 400, 5,800 and 9,800 lines.

**It did not come out smaller.** The guesses had gone when [names began to follow the decoder](names-follow-the-decoder.md), and a reading of `evolve` found no more that the rule replaces.
The one that is left, `oddities`, is for a layout that a repair has derived, where no schema tells which column is whose.

**What it costs.** A Field's notes from parsing are exported, and only `json:"-"` keeps them out of a stored layout. The tests of all three packages stay in `shred`, because they share one table that shreds and renders.
