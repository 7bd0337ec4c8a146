# A catalog outage of over 30 s ended kafka-python's consumers

**How it showed.** Independent testing of a secured cluster found it. With the catalog paused for 35 s, six of six consumers raised `KafkaConnectionError`.

**Cause.** A broker that cannot check rights hangs up. kafka-python [does not outlive two failed connections in a row](kafka-python-raises-while-no-broker-runs.md). After a timeout it only tries again.

**Fix.** Its logins and requests wait for 45 s, which is longer than it does, and its idle connections stay open. Nothing is served meanwhile, and each request is then judged by the newest rights. Other clients are still hung up on, which takes them off a cut-off broker sooner.

**What failed.** At first a request whose lease ran out while it was being answered still closed the connection, and one consumer of twelve ended.

**Test.** `TestKafkaPythonOutlivesACatalogOutageOfASecuredCluster` plays its requests. In the script that found it, all six stock consumers went on, in one run each: by SCRAM and by PLAIN, with a pause of 80 s, and with a broker cut off.

**Cost.** kafka-python stays at a cut-off broker until its own timeout. A reply that was made before the lease ran out is still sent to it.
