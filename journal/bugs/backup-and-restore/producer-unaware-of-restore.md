# A producer with no session gets no notice of a restore

**Found by** a review. **Open.** No node can single out the affected producers.

**Why.** The restored cluster has no record of the discarded events or of their producers. A request with no session from such a producer equals, byte for byte, that of a producer which lost nothing.
So a node must give both the same answer. Refusing both would refuse every write, since a resend is the same request again.

A refusal for a limited time fails too: it refuses the resends, and an affected producer can send its next request later.

A notice that refuses nothing, such as the restore's time in every acknowledgment, is not ruled out for HTTP and Java. It would go to all producers for ever, and a producer could act on it only by keeping state from before the restore, which is what a session does.
Kafka's protocol has no such field. Its only signal is an error, and a producer either retries that unseen, or fails the write.

**`FRESH` answers lack the discarded events.** [The guarantees](../../../docs/guarantees.md#promises) name a restore among the commands that remove events. To be stale until they are resent, a cluster would have to know when that is.
In one execution, nothing was acknowledged after the backup, or the later events were the bad import that the restore discards. In another, an event was, and its producer resends it after any delay. Until then, the restored cluster gets the same requests.
The store does not help: it lacks the last seconds, and cannot tell unwanted events from wanted ones. The first cluster must become fresh, so the second does too. Waiting for a further command would leave a cluster stale for good whose operator follows the manual of 0.3.0, in which the nodes serve once they have rebuilt the views.
Topics are the exception, since their positions are in the backup. An operator who needs complete answers resends before the scorers return.

A session names the history that it has seen, and its next read is refused once. For other producers, `restore` prints the time from which to resend. That also completes an event which the backup has under only some of its keys.

**Test.** `ProducerAfterRestoreTest.producerWithoutASessionLearnsOfItAtItsNextWrite` is expected to fail.

A review (a model) found that both proofs hold: the first for a refusal or a selective notice, and that on `FRESH` answers as long as a restore must serve with no further command.
