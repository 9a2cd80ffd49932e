# The Java client's `close()` did not wait for its writes

**Found by** an independent tester (a model), on c74e9a4 too.

**Symptom.** With `eventLoop`, with a `maxBlock` of 0, or on an interrupted thread, 1,000 buffered writes all ended as `UNKNOWN` on a healthy cluster.

**Cause.** The wait was limited by `maxBlock`, which the manual did not say, and a pending interrupt ended it at once.

**Fix.** It waits for up to 5 s in each case, and keeps the interrupt pending.

**Cost.** A caller on another event loop can now block for that long.

**Test.** `FreshpipeClientTest#closeSendsBufferedWrites`; `scripts/mutate close-ignores-max-block close-ignores-pending-interrupt`.
