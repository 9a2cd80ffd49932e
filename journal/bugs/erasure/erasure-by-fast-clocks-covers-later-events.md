# An erasure by fast clocks covers the key's events after their correction

**Found by** an independent tester (a model). **Open**, and outside the fault model. All clocks were 20 s fast during `erase`, and were then corrected. The key's next events were acknowledged as `DUPLICATE`, and never counted.

**Cause.** An erasure covers every event whose `event_time` is before its own time, which was 20 s too late.

**No rule is right for such an event.** Let the erasure have the time T by the fast clocks. Take two histories. In the first, a producer with a fast clock creates an event dated T - 5 s before the command, and its delivery is delayed.
In the second, a producer creates the same event after the correction. It arrives at the same instant in both. The cluster has the same inputs, but must erase the first and count the second.

| alternative | verdict |
| --- | --- |
| Answer `UNKNOWN` until the time reaches T | The resend has the same `event_time`, and is then a `DUPLICATE`, so the event is lost just the same. Meanwhile the key blocks its Kafka producer for as long as the clocks were ahead. |
| Move T back by the step | The events that the key got in that many seconds before the command would return. |

So the erasure wins, as it does over a producer with a slow clock.

**Test.** `CorrectedClocksTest#eventAfterTheCorrectionIsNotCoveredByAnEarlierErasure` is expected to fail.

A review (a model) found that the conclusion holds, but with another first history, since the manual covers no event that arrives later and is dated after the true time: the clocks were right at `erase`, and then stepped back by mistake.
