# A broker that was back in the routing closed its new clients' connections

**How it showed.** `TestADrainedBrokerGetsNoWorkUntilItIsUndrained` failed once: a new consumer's connection was closed at its first request.
The broker's log had it restarted while drained, and undrained 0.2 s later. The cause was found by reading, and fits those times.

**Cause.** A broker that the routing begins to avoid waits 300 ms, so that the others hear of it, and then dismisses its clients. It did not look again after the wait.

**Fix.** It dismisses them only if it is still avoided (`whenAvoided` in `node/broker/checkup.go`).

**Test.** `TestClientsAreDismissedOnlyWhileTheBrokerIsOutOfTheRouting`, in virtual time, fails without the second look.

**Cost.** None.
