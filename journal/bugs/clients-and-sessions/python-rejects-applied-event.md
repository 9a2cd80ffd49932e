# The Python client reported an applied event as rejected

Found by an independent tester (a model). An attempt was `UNKNOWN` but applied for one key. An `apply` then made the event
invalid, and the resend's `REJECTED`, which means never applied, replaced the result. A 4xx answer to a resend also discarded the
call's acknowledged results.

After an attempt that may have reached a node, both now give a final `UNKNOWN` with the reason. The cost is that a plainly invalid
event is `UNKNOWN` too if its first attempt got no answer. The caller's next call rejects it.

The transport hid the same case, which another tester (a model) suspected: it resent by itself when a reused connection failed. It now does so only
for reads. It first discards a connection that the node closed while idle, so that case does not make an invalid event `UNKNOWN`.

Tests: `test_rejected_resend_stays_unknown` and `test_rejected_resend_after_a_reused_connection_failed_stays_unknown`.
