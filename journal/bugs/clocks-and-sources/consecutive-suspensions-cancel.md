# Consecutive suspensions cancelled each other

[The sum of two clocks](../../sum-of-clocks.md) has since replaced the fix below, and closed the open case.

**Found by** an independent tester (a model). One follower was suspended for 2.6 s, and then the other for 2.5 s. The second answered `FRESH` with a bound of 64 ms,
without a write that was 2,381 ms old.

**Cause.** The lower limit on the peer's offset preceded the peer's own loss, and so was too high by that loss.

## Fix

A clock that has lost time since a sample must not verify a bound with that sample. So a node that detects its own loss applies the first two rules.

| rule | why it suffices |
| --- | --- |
| Each frame has tag 65, until the peer echoes a later clock reading. The receiver discards the sender's offsets before it uses the frame. | The first later frame that a peer receives has the tag, whichever frames are lost. |
| It refuses `ReadClock` for 4 s. | The client uses the other peer, or the node's check. |
| A client gets no limit more than 4 s above the peer's reading in the sample. | A reading after the refusals is above every limit from before the detection. |

The previous release skips the tag, and makes no use of offsets, so the tag needs no feature level.

| option | why not |
| --- | --- |
| Fail the check if any reading is over its limit. | That reading can be late, or its node down. |
| Also require the reading to be above a lower limit. | Suspensions of equal length still cancel, in the node's check too. |

**Cost.** A resumed node verifies no proof from before its report. For 4 s, reads that have no other peer take a second request.

## Open: neither replica has detected its loss

| execution 1 | execution 2 |
| --- | --- |
| The leader commits a write with B, and crashes. | The same. |
| A and B exchange no frame for a time `d`. | A is suspended for `d`. B is then suspended for `d`. |

Both clocks have counted `d` in each execution, and a new client sees the same messages. The write's age is `d` in the first and `2d` in the second. So no rule can detect the suspensions.
A rule that covers them must give `2d` in the first too, and so makes reads stale 1 s after a plain crash of the leader, instead of 2 s. It is not built.

A loss is also undetected while it is below the age of the echo in every peer's baseline, and on a node of the previous release.

**Tests.** `ClientClockCheckTest.consecutiveSuspensions*` and `SuspensionDetectorTest`. `scripts/mutate suspension` removes each rule.
`ClientClockCheckTest.boundCoversConsecutiveSuspensionsOfCutOffReplicas` is the expected failure.
