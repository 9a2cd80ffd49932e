# A producer with no session gets no notice of a restore

**Found by** a review. **Open.** No node can single out the affected producers.

**Why.** The restored cluster has no record of the discarded events or of their producers. A request with no session from such a producer equals, byte for byte, that of a producer which lost nothing.
So a node must give both the same answer. Refusing both would refuse every write, since a resend is the same request again.

A review (a model) found that this does not rule out a notice to all: each HTTP or Java acknowledgment could name the last restore's time. That was not built, and Kafka's protocol has no field for it.

A session names the history that it has seen, and its next read is refused once. For other producers, `restore` prints the time from which to resend. That also completes an event which the backup has under only some of its keys.

**Test.** `ProducerAfterRestoreTest.producerWithoutASessionLearnsOfItAtItsNextWrite` is expected to fail.
