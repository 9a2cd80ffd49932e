# Java writes were `UNKNOWN` just as an outage ended

**Found by** an independent tester (a model). Beside a full disk and a dead node, 387 writes were `UNKNOWN` long before their timeout. The run recorded no errors,
so this cause is reproduced only in a test. The events that its checker called out of order were not resent, and a later call does not wait for a resend.

**Cause.** The client sheds an event that an overloaded partition would not take within half of the timeout. A full disk refuses writes as overloaded, which shrinks
batches to 1 KiB. The first acknowledgment then gave a rate of one such batch in the 13 s of the outage.

**Fix.** The estimate is the faster of the last two windows. **Cost.** A real overload starts to shed one window later.

**Test.** `WriteOrderTest#endOfAnOutageShedsNoEvent`. The setup of `eventThatIsShedIsNotOvertakenByLaterEventsOfItsKeys` now has two slow windows.
