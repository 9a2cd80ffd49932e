# A rekey on busy, distant nodes never ended

**Found by** the simulator: seed 3039 with `-Dpacing=true` once timed out in a rekey. That run did not recur on the eight commits tried, but its trace showed 0.5 to 2 s for each range, even an empty one.

**Cause.** A range scanned the stream's earlier keys in turn, and each scan takes a proof and several paced round trips. The simulator's ranges have as few as 10 offsets, so that cost decides its time.
Real ranges have a million, but the passes that follow the history are short, and the handover waited for one under 3 s. With seven keys, round trips of 70 ms and busy loops, there was none in 300 s.

**Fix.** `RekeyRangeCopy` scans the keys of a short range at once, and that rekey then ends after 7 s. Scans can still wait for each other's heap, so the limit on a pass also grows by 3 s in each 30 s, up to 12 s. Leaders stage records for 30 s.

**Test.** `PacedRekeyTest`.
