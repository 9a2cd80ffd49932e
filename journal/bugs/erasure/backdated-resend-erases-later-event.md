# The batch deleted a later event whose resend was dated before the erasure

**Found by** an independent tester (a model). A regression from 0.3.0. An event came 0.2 s after its card's erasure, and was resent with its time truncated to the second. The card counted it until the batch, and then lost it.

**Cause.** Under the other key, the resend is stored as an alias with a time before the erasure. The collection of ids took that alias for an erased event, and the id then covered the first copy.

**Fix.** The first stored copy decides. `ErasedIdSelector` omits an alias that arrived after the erasure if its partition has a later event with that id. For the same reason, a leader reports no [retry](partial-write-survives-erasure.md) that matches a masked alias if it also has a later copy.

**Cost.** The collection holds 8 bytes for each of the key's events in the 130 s after its erasure.

**Test.** `ErasedResendTest#wholeSecondResendDoesNotEraseALaterEvent`

## After a partial write

An independent tester (a model) then lost the same event when its first attempt had reached only the card, or had no device.

**Cause.** The device's partition stored the resend as an event, not as an alias, and had no later event that exempted it.

**A failed fix** added the id of such an event only after a retry with a later time. It was wrong in two histories, since another entity's partition has equal records in each pair:

| its records | one history | the other | result |
| --- | --- | --- | --- |
| A backdated event | The resend of a later event | A late event that reached no other key, and is retried after the batch's collection | The retry counted for the erased key. |
| A backdated event, and then a later alias | A later event's backdated resend, and then its unchanged one | A late event and its retry | The batch deleted the later event. |

**Fix.** The id of a backdated record carries that record's log append time (`ErasedId.minLogAppendTime`), and covers only aliases and the records that arrived over 100 ms after it.
So each partition decides by its own record whether that was the first attempt or a retry, and the collection still combines no two partitions.
The 100 ms are the margin for leaders' clocks. Within it, the event is kept.

The same rule repairs another case, which the simulator reproduced: the retry of a partial write that arrived over 130 s after the erasure stayed for good.

Until the collection ends, the alias of a late event gets the surrogate by `WriteAppender.selectAliasEraser`.

**Cost.** It needs feature level 4. Before that, a backdated record adds no id, as in 0.3.0. The metadata and the store have that time for each id.
The collection holds an object for each backdated record and each later alias of the key. While the catalog has erasures, a duplicate costs one hash for each other key.

**Tests.** `ErasedResendTest#laterEventSurvivesABackdatedResendAndAnUnchangedOne`, `#lateEventUnderAnotherEntityCoversItsRetryAfterTheBatch`, `#lateEventUnderAnotherEntityAndItsRetryAreErased` and `#backdatedResendOfAPartialWriteDoesNotEraseALaterEvent`.
