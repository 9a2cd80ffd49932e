# An abandoned write could arrive after its resend

**Found by** a review. An original that arrives over 2 minutes after a resend with a new `event_time` counts twice.

**Cause.** Clients closed a silent connection in order, so the kernel kept retransmitting its bytes. And only the route for events refused a request that had waited through a long pause of its node; that for decisions did not.

**Fix.** The Java and Python clients set `SO_LINGER` to 0, so a close or the end of the process discards the unsent bytes. Both routes call `ApiRequest.checkAge`.

**Cost.** None was measured. The double count itself was not reproduced.

**Tests.** `FreshpipeClientTest.closedConnectionIsResetSoThatTheKernelDiscardsItsUnsentWrites`, `test_abandoned_request_ends_with_a_reset` and `RequestHeapTest.decisionFromBeforeALongPauseIsNotSent`.
