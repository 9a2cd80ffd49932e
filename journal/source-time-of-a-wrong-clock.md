# A leader with a wrong clock has an early source time

**Seen** with 150 ms of delay on each link, and a leader whose wall clock was 1 h behind: `source_time` was up to 99 ms before the request.
That looked like the backdating of 0.2.0, which is gone.

**Cause.** A frame gives only limits on its sender's clock, a round trip apart. `ClusterClock` takes the limit that is nearest to the local clock,
so this leader's cluster time is 150 ms behind. `OpenEntry` then raises the source time to 99 ms before the newest plausible event time, so that the event
is not ordered as future-dated. The 99 ms are what remains of the 150.

**Not changed.** A node cannot tell how a round trip divides between its directions, so [no rule removes the error](limits-of-clocks.md). The proofs behind bounds use monotonic clocks, and `last` is right.

| option | why not |
| --- | --- |
| The midpoint of the limits. | The upper limit includes the peer's wait for its next frame, and any stall, so the time could be far ahead. A source time never decreases. |
| Raise the source time to the event time. | A producer with a fast clock would move it past the acknowledgment, on nodes with right clocks too. |
