# Short timeouts were reported as a blocked producer

**Found by** an independent tester (a model). A load with timeouts of 20 to 300 ms ended with the critical problem "HTTP writes have been blocked".

**Cause.** Any two failures within 10 s counted as one period, however many writes were acknowledged between them.

**Fix.** `WriteFailures` ends a producer's period at an acknowledged request, and reports only one that has lasted 1 s.

**Cost.** Beside a stalled partition, a producer with short timeouts is not listed while some of its requests succeed. The partition is.

**Test.** `WriteFailuresTest`.
