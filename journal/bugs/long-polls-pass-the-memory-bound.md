# Long polls took a broker far past its memory

The independent check of the promises saw stock consumers with a wait of 30 s take a broker of 1,024 MiB to 1,650, against promise 47. Each waiting fetch kept whole blocks alive for the few bytes that it had found in them.
It now keeps copies, within the replay cache's budget, which `TestALongPollKeepsNoBlockThatTheCacheHasEvicted` shows. [The account of long polls](../long-polls.md) has the options and the cost.
