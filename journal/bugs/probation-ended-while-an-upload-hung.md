# Probation ended while an upload hung

**Found by** `TestASickWriterHoldsUpTheOthersOnce/now_and_then`, in which a healthy writer sometimes waited for just over its limit of 1 s. The runs that passed took 929 to 982 ms, against under 700 for a writer that is always slow.

**Cause,** from a trace of the sequencer. Probation ends at the first prompt upload after its time is up. Since [that time became 1 s](../peak-on-claims.md), it was up long before the PUT that had caused the cut,
and the writer's later PUTs were prompt. So the hanging offer was claimed again, and needed a second cut, for which the band was twice as patient. [The sequencer's journal](../sequencer.md) had the same wrong guess, at 2 s.

| Option | Verdict |
|---|---|
| A probation of 5 s again | It made 14% of claims late at the peak, and a PUT can hang for longer |
| **A prompt upload counts as slow while an earlier one of its writer hangs** | Chosen. The longest wait was under 700 ms in 8 runs |

`TestOneUploadThatHangsCausesOneCut` failed in 20 of 20 runs before, and in none of 40 after. The peak was not measured again.

**A wrong guess:** that the limit was merely tight. The test also allowed the second cut, which hid it.
