# A slow uplink livelocked writes

Found by an independent tester (a model). Over 4 Mbit/s, a 6 MB import sent 55 MB and failed, and a live producer never
caught up after one interruption. A node answers only whole frames, and a ping waits behind them. The client closed each
connection after 3 s with no response, and then resent the same frames.

A connection's timeouts now include the upload of its unanswered bytes, at first at 64 kB/s. Each timeout with a large
upload halves that rate, down to 1 kB/s, until the connection has been prompt for 15 s. The socket's own progress was rejected as a signal, since its buffer can hold megabytes.

**Cost.** A silent connection with a full frame outstanding is closed after 19 s instead of 3 s, or later after repeated timeouts. Reads and leader
changes never waited for that, but forwarding around a cut link does.

Test: `WritePathTest.largeFrameThatUploadsSlowlyIsAcknowledged`.
