# On a slow catalog, a broker that was cut off from its peers got no turn

**Found by** independent testing of [knocking](../knocking.md), with the catalog at 0.3 s. That broker's zone wrote nothing.

**Cause.** A knock lasted a second. Its lease, its key, the holder's watch, a look and an opener are five trips to the catalog.

**Fix.** A knock lasts for eight of the slowest looks, from 1 to 5 s. That alone left waits of over 20 s in 4 simulated runs of 30. We blamed lucky looks, but a turn that goes by the slowest look still left 14 in 100.
The loser's first look can be the lucky one. So a turn also goes by its usual commit, up to 4 s: 3 runs in 200 then had one wait of about 20 s, and the rest 10 s.

**Cost.** On a slow catalog, a knock that leads to no takeover holds up the band's other writers for longer: still a third of the time at most.

**Test.** `TestABrokerThatIsCutOffGetsItsTurnsThoughTheCatalogIsSlow`, which failed three runs of five before.

**Still open.** Independent testing cut three brokers from each other, and one zone waited for 31 to 83 s, against 39 to 51 s before this fix, in six runs each. A long wait earns no earlier turn. No fix was tried.
