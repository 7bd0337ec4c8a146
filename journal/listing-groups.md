# One broker lists all groups

**Status:** partly. One broker still lists all. [seeks-always-wait](seeks-always-wait.md) changed what it answers after a handover.

**The problem.** A client sends ListGroups to each broker that it knows, and joins the answers. Each broker listed its own groups, as in Kafka.
A client that had learned the brokers while one was restarting left that one's groups out, with no error, for up to five minutes: 14 of 30 were listed in the simulation, and 19 to 21 by stock kafka-python.

| Option | Outcome |
|---|---|
| Every broker lists all | librdkafka and kafka-python do not remove repeats. Not built |
| The lowest id lists all | That may be the very broker that has just returned. Not built |
| The oldest announcement lists all | A broker that returns from a drain keeps its announcement, so it has the same fault |
| **The broker that has been in Metadata longest lists all** | Chosen |

Each broker notes who was listed before it, and is the senior once they have all gone (`route/senior.go`). That takes no key in the catalog. A senior that leaves goes on answering for ten seconds,
since a client may have asked its successor a moment too early.

**Result.** Long-lived admin clients of librdkafka and kafka-python listed 30 of 30 groups at every step of two rolling restarts, and so did Java's tool afterwards. One broker reads the heads of all groups for a listing, where every broker did.

**Cost.** A listing that reaches both the old and the new senior has each group twice, unless its client removes repeats. A client that learned the brokers while one was away, and
learns nothing while *all* the others restart, asks nobody who answers, and gets an empty list. Neither of the two clients did that, when left idle through the second restart.

**A senior that dies.** It stays listed until its lease ends. The others answered "none" meanwhile, and a client that went on asking the dead one got "none" from its next process too: an empty list, and no error.

| Option | Outcome |
|---|---|
| A broker that has just started lists all | Not built. Every restart would double the listings of a minute |
| **A broker says "none" only once it has seen one that is ahead of it alive** | Chosen. Each knocks at the next in line, and if that is silent, waits for its lease |

That is one connection for each broker and listing. Where brokers cannot reach each other's ports, a broker's first listing takes 4 s. The gap that is left is a senior that dies between that knock and its own answer.
