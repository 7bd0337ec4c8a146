# The manual allowed two setups that cannot work

**Found by** an independent review against Amazon's and etcd's documents and sources.

- **EKS Pod Identity** passes its session tags on to a chained role, so lending keys to engines needs `sts:TagSession`. Without it every load of a table would get 503. The nodes' policy has that action now, and the guide names it for the reader's trust.
- **etcd 3.6.9** lets only root ask for a member's status, and up to at least 3.6.12 the quota ignores puts in nested transactions, which carry Tarn's entries. The guide now asks for 3.6.18.

**Cost.** None. Nodes do not refuse an older etcd, since that would stop clusters which followed the earlier guide, and run.

**Test.** None: the first needs Amazon, and the second is a fault of those etcd releases.
