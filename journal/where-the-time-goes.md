# Where the time goes at the peak

**The question,** written before the run. One machine carries a sixth of the peak, with no network between its nodes. At full size a usual second has a p99 of 623 ms, where one machine has 425.
Which phases hold the difference, on which machines, and are those computing, sending or waiting? What do TLS and logins add? And what does a paused, cut off or capped machine cost the others, which one machine cannot show?
