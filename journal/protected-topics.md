# Protected topics

**Status:** stands.

**The problem.** A topic holds the only copy of its table. One mistyped name, or a tool that rewrites all settings, could delete both.

| Option | Verdict |
|---|---|
| [Undeleting](set-aside/undelete.md) | Built. A topic that is half gone collided with restores, the sweep and the freeing of schemas in four ways. Left out |
| ACLs alone | Those who slip are administrators |
| **A setting that refuses** | About 40 lines |

`deletion.protection` compares the settings' effects, and not their text: going from `compact` to `delete` shortens retention too. It is judged by the old settings, so one request cannot both lift it and do harm.
AlterConfigs resets what it leaves out, so leaving this one out is refused.

**A wrong guess.** The first version refused DeleteRecords in the request's handler. Such a request can wait in a queue, and so land after the protection was confirmed.
It is now judged where its commit is planned, and that commit compares the topic's revision.
