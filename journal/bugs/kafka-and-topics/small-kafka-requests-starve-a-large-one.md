# Small Kafka requests starved a large one

**Found by** a review. A unit test reproduces it.

**Symptom.** On a heap under 1.6 GiB, a request of nearly 16 MiB was never read while other producers' requests overlapped.

**Cause.** A frame grows only while the permits for all of its rest are free, and new frames took them first.

**Fix.** After 400 ms, a waiting frame reserves its permits for 100 ms of every 500. Frames that already hold permits ignore that, so they still cannot deadlock.

**Rejected.** With a lasting reservation, all producers would wait up to 30 s for one slow upload that holds a few permits.

**Cost.** Beside such a frame, other requests can wait 100 ms. It still waits while each of those takes longer than that.

**Test.** `KafkaConnectionTest#overlappingSmallRequestsDoNotStarveALargeOne`.
