# A band stayed for 80 s with the slowest compactor

**Who found it.** A run on 257 machines. From 3.75 million events a second on, tables lagged by 14 to 19 s, against a usual 8, while compactors were half idle.

**How it showed.** One compactor of 40, on a machine that lost a fifth of its CPU, waited 6 to 12 s for each round. All others waited under 4.5 s.
It had been left idle, so it was the first to take an overdue band, and three seconds later a deal gave it more. Within ten seconds others had taken those back, and its share was 28%. One band stayed, and was behind in every scrape.

**Cause.** A band that has been taken twice in two minutes is *spent*: it is thought to be overdue anywhere, and stays where it is. But both takes can be bad luck, and the second can be by a slow compactor.
The logs do not name bands, so this is inferred: no other rule forbade the take, and one came 120.3 s after an earlier one, when the compactor lost that last band.

**Fix.** A spent band is taken all the same from an owner that has lost half its load or more. That owner is overdue with what is left, so the band is not to blame.
Under overload a lowered share marks nobody, and the band stays as before.

**Not chosen.** Forgetting a band's takes whenever its owner loses another. A band that is heavy enough to make its neighbours late would then go round. It is most of its owner's load, so this rule leaves it.

**Cost.** A band that is slow everywhere moves once more each time that it comes to a slow compactor. The fix has not been run at full size.

**Test.** `TestASpentBandIsTakenFromAnOwnerThatHasLostMostOfItsOtherWork`, in `internal/state/crew`.
