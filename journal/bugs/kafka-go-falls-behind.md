# The kafka-go writer that we advised fell behind for ever (narrowed)

**How it showed.** A separate test of the clients ran the writer of [clients.md](../../docs/use/clients.md#kafka-go) on a healthy cluster, with 50 events/s to one partition.
After 21 s, 168 of 1,000 were acknowledged, and the latest had taken 17 s. There was no error.

**Cause.** kafka-go closes a batch after `BatchTimeout` or `BatchSize` events, has one of a partition in flight, and never joins those that wait. We advised 50 ms, and an acknowledgement takes about 400.

**Fix.** The advice is now its default of a second, and a `BatchSize` of 10,000. With a second, the tester's run kept up, at a steady 1.4 s.

**Still open.** A batch has to stay open for as long as an acknowledgement takes, and then wait for its own, so this client does not reliably meet the promise of one second. A broker cannot make it send more at once.
`TestAKafkaGoWriterKeepsUpAndIsAcknowledgedWithinASecond`, in `test/sim`, is expected to fail. It sends batches as kafka-go does, and also checks that the advised timeout keeps up.
