# Large segments hid packet loss

**Found by** the `node-faults` drill. With 20% loss on all of one node's connections, it kept its leaderships, and a write took 3.0 s.

**Cause.** The detector divided the kernel's retransmissions by an estimate of the segments sent, at 1,448 bytes each. Pacing had made the frames fewer and larger.
With a larger MTU, as on loopback and in most clouds, a frame is one segment, so the rate was underestimated several times.

**Fix.** Both counts now come from the kernel's `tcp_info`, over a window twice as long. In three faults of one run, the node yielded after 0.8 to 1.6 s, and the slowest writes took 985, 865 and 579 ms.

**Test.** `RetransmissionRateTest`, and the drill.
