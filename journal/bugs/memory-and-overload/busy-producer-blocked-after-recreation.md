# A producer that sent while its stream was dropped stayed blocked

Found by an independent tester (a model).

An idempotent librdkafka producer fails its records while their topic is absent, and continues after their sequence numbers in the same
epoch. Once the stream was created again, `SequenceGuard` refused every batch because of that gap.

A position that exists for the topic's name, but not for the stream's id, now counts as lost. The existing rule for lost positions then
resumes at the lowest batch that the producer resends. After the first stored batch, gaps are refused again.

Admitting the first batch at once was rejected: an earlier one may still await its resend.

Cost: until that first batch, order depends on the producer resending its oldest batch first, as the Java producer and librdkafka do.
A producer that had no batch stored before the drop resumes [after 6 s](../clients-and-sessions/discarded-records-block-producer.md).

Test: `PipelineChangeTest.resumesOnceAtTheLowestResentBatchInARecreatedStream`.
