# Delayed clock readings set cluster time back

**Found by** an independent tester (a model), by reading. Six pauses of real processes did not show it; the simulator does, with delayed links.

**Symptom.** With all clocks right, a node's cluster time fell by nearly the delay of its peers' frames.

**Cause.** Samples expire after 10 s. The next ones were queued frames, and a vote assumes a transit of at most 500 ms.

**Fix.** A node with a trusted time ignores a sample whose limits show that a delay can explain its difference.

**Not changed.** A node that starts behind slow links has no time to compare with. Behind 1.8 s of delay, it was 1.3 s slow. That error is less than the
delay, which its bounds include.

**Test.** `DelayedClockSamplesTest`; `scripts/mutate delayed-sample-is-ignored`.
