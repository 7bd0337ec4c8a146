# A restore adopted a claim that had been cut

**Found by** the simulation, on seed 658, about once in 700 runs: nothing was acknowledged for 90 s after a restore.

**Cause.** The opener that cut the claim was in a checkpoint, but in no image of entries, and no later claim proved it. So the restore took the claim, found the producers' state behind the lane, and held them all.

**Fix.** A claim whose position a checkpoint has passed without its offsets is known to have been cut. It costs nothing.

**Test.** `TestAClaimThatIsKnownToHaveBeenCutIsNotAdopted`.
