# The last part of a union read

**Status:** stands.

## The problem

Loading `live` at the peak took 3.0 s at the median, on machines of which some always lost half their CPU. A load is some dozens of parts, each on another broker, and is as slow as the last.
A part went to a second broker only after 1.7 s or more, and the choice of brokers took no notice of machines.

## What changed

- A spare that its vitals call noisy comes after the quiet ones of every zone. Among equals, a part goes to the machine with the fewest.
- Once three quarters of a load's parts are done, the rest get a quarter of that time more. Then each goes to a second broker too, but only to an idle spare. So a busy cluster folds nothing twice for this, and an idle one a quarter at most.
- `tarn_live_stage_seconds` has the time of each step.

In simulated time, with eight parts of 200 ms and one of 800, the load ends within 600 ms (`TestAPartThatStragglesGoesToAnIdleSpareOnly`).

## What we do not know

We had taken the median to be the load's own fault. But **before any of this** it fell to 1.3 s, on quiet machines, with cells and shorter rounds of folding: there were spares to fold on, and less to fold.
So these changes are for slow machines, and their gain there is not measured. A second try takes as long as a first, so it helps only a part that is over twice as slow as the rest.
Smaller parts would shorten every load, for more files and requests. That was only argued.
