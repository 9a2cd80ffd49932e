# The Python client refused healthy keys

Found by an independent tester (a model).

| trigger | cause | fix |
| --- | --- | --- |
| One key of the decision is in a stalled partition. | The node waited 1,350 ms for it. The other bounds included that wait, and the client added it again with the round trip. | The answer has `waited_ms`, which the client subtracts. |
| A node has closed an idle TLS connection. | The client reconnected only after a `ConnectionError`, and TLS raises `SSLEOFError`. | It reconnects after both. |

`waited_ms` comes from the clock reading that classified the bounds. A later reading, in the HTTP handler, could include a pause and make a bound too low.
The cost is about 15 bytes in an answer.

Tests: `test_does_not_add_the_time_that_the_node_waited` and `test_reconnects_after_an_idle_tls_connection_was_closed`.
