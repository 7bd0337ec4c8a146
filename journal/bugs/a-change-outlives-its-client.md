# A deletion went on after its client had left, and took a newer topic

**How it showed.** Independent testing of the clients found it, with stock librdkafka and no fault. A program deleted 2,000 and 1,000 topics in two calls at once, timed out after 10 s, and exited.
One of the topics was then deleted by hand, made again and given events. 35 s later it was gone. The last release passes.

**Cause.** Only a connection's reading goroutine noticed a close. With a frame of over 32 KiB behind a paced request, it waits for that request to end, and reads nothing. Its waits for the tenant's turn, the window and memory blind it likewise.

**Fix.** Before each commit of an admin request the broker asks the kernel whether the client has closed, and if so ends the request. That covers topics, records, settings, users, ACLs, quotas, DeleteGroups and OffsetDelete, whatever the reader waits for.
A close can also be stuck behind a full socket. So DeleteTopics, DeleteRecords and both kinds of AlterConfigs look up all their names at their first change, and answer UNKNOWN_TOPIC_OR_PARTITION for a topic that was made since.

**Not taken.** Ending the whole connection would lose unread batches with acks=0. Comparing a topic's creation time with the request's arrival rests on two clocks.
A request's `timeout_ms` is not when its client gives up: librdkafka has two settings. Refusing changes while the socket is full would fail living clients that send several large calls. Reading on takes memory without bound.

**Tests.** `TestAChangeEndsWhenItsClientLeavesBehindAnUnreadRequest` and `TestALongDeletionSparesATopicThatWasMadeSinceItBegan` fail without the fix.

**Cost.** One system call for each commit, and a map of the request's names.

**What is left.** Behind a full socket the request still runs to its end, on the topics that it began with: `TestAChangeEndsWhenItsClientLeavesBehindAFullSocket` is expected to fail. The kernel is asked only on Linux.
