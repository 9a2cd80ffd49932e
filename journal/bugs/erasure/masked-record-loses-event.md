# A masked record was the only evidence of its event

**Found by** the simulator, twice. **Fixed.** A leader replaced every record that an erasure covered by a masked alias, which has no field and only a hash of the event id.

| trigger | effect | cause |
| --- | --- | --- |
| A rekey scans an event's second key. Its first key is then erased, and gets the event only afterwards. | The added key lacked an acknowledged event, and counted its retry with the erased value. | The scan left the event to the first key, whose masked alias gives no copy. |
| A future-dated event reaches the erased key in the 100 ms before the erasure's time, and another key after it. | The erased key lacked the event, while the other key's files had the erased value after `COMPLETE`. | The collection of event ids cannot read a masked alias. |

**Fix.** In both cases the leader stores the record, like one from before the command (`WriteAppender.selectKeyEraser`). Reads skip it, and the batch collects its id and deletes it.
An erasure whose batch was requested before the rekey still masks, since every scan of that rekey knows it.

**Cost.** The first write of such an event is `ACCEPTED` for the erased key instead of `DUPLICATE`.

**Tests.** `AddedKeyErasureTest.eventCountsIfItsFirstKeyIsErasedAfterTheScanOfItsOtherKey` and `ErasedResendTest.futureDatedEventThatReachesOnlyItsKeyBeforeTheErasureTimeLeavesNoKey`.
