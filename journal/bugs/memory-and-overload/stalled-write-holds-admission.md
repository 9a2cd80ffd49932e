# A write to a stalled partition held the node's admission

**Found by** an independent tester (a model).

**How it showed.** With one of 12 partitions stalled, another producer's 2 MiB requests delayed a declared source's writes by up to 4 s.
Keys of all healthy partitions were then refused.

**Cause.** A write held all of its bytes in `WriteAdmission` until it ended or they expired, although most of its records were acknowledged.

**Fix.** HTTP and Kafka writes return their bytes as records are acknowledged.

**Cost.** None was measured. Stalled records that exceed the limit by themselves still delay other large writes until their bytes
expire, after 1 s. A request's `timeout_ms` includes that wait and the one for memory; a review found that it did not.

**Test.** `WriteAdmissionTest.acknowledgedRecordsReturnTheirBytesBeforeTheWriteEnds` and `refusesWriteAfterItsOwnTimeout`; `RequestHeapTest.timeoutOfAWriteIncludesItsWaitForMemory`.
