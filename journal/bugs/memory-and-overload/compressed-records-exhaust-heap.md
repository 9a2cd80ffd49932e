# A compressed topic record ended the nodes in turn

**Found by** an independent tester (a model). **Fixed.**

One record of 20 KB that decompressed to 600 MB, or 600 records of 950 KB, exhausted the heap of each node that read it. Under a fetch quota, the reader of a transactional topic also kept failing.

**Cause.** `KafkaConsumer` decompresses 500 records a poll, of any size. The check for compacted records fetched them again, and assumed a non-empty response.

**Fix.** `BoundedConsumer` is built from the consumer's own parts, and sees the batches. `RecordStream` allocates only values, of up to 16 MiB, and a poll ends after 1 MiB. The same batches show compacted offsets, so the second fetch is deleted. The consumer's constructor that takes a network client was no option: it never validates positions.

**Cost.** More of Kafka's internal classes are used, so check this code at each upgrade of the client. `interceptor.classes` has no effect. A larger value is invalid. Message formats from before Kafka 0.11 have no limit.

**Test.** `FetchedBatchesTest` and `TopicIntegrationTest.readsPastCompressedRecordsThatExceedTheLimitsOfAPollAndAValue`.
