# The batch deleted a later event whose resend was dated before the erasure

**Found by** an independent tester (a model). A regression from 0.3.0. An event came 0.2 s after its card's erasure, and was resent with its time truncated to the second. The card counted it until the batch, and then lost it.

**Cause.** Under the other key, the resend is stored as an alias with a time before the erasure. The collection of ids took that alias for an erased event, and the id then covered the first copy.

**Fix.** The first stored copy decides. `ErasedIdSelector` omits an alias that arrived after the erasure if its partition has a later event with that id. For the same reason, a leader reports no [retry](bug-partial-write-survives-erasure.md) that matches a masked alias if it also has a later copy.

**Cost.** The collection holds 8 bytes for each of the key's events in the 130 s after its erasure.

**Test.** `ErasedResendTest#wholeSecondResendDoesNotEraseALaterEvent`

## After a partial write

An independent tester (a model) then lost the same event when its first attempt had reached only the card, or had no device.

**Cause.** The device's partition stored the resend as an event, not as an alias, and had no later event that exempted it.

**Fix.** Another entity's event that arrived after the erasure with an earlier time no longer adds its id, unless its partition also has a retry with a later time.
Such an event is erased by its own time. So that a later retry leaves no key, its alias gets the surrogate once the batch is requested (`WriteAppender.selectAliasEraser`).

**Cost.** The collection holds the ids of those events and of the key's retries. While the catalog has erasures, a duplicate costs one hash for each other key.

**What remains.** Only the erased key's partition knows which attempt came first, and the collection combines no two partitions' records. Another entity's partition has equal records in these pairs of histories:

| its records | one history | the other | result |
| --- | --- | --- | --- |
| A backdated event | The resend of a later event | A late event that reached no other key, and is retried with a new time after the batch's collection | The retry counts as a later event. This is new for an event that arrived in the 2 minutes before the batch, and is the price of the fix. |
| A backdated event, and then a later alias | A later event's backdated resend, and then its unchanged one | A late event and its retry | The batch deletes the later event. |

An exact fix needs a log append time for each collected id, from all partitions, which changes the metadata's and the store's formats. It is not built.

**Tests.** `ErasedResendTest#backdatedResendOfAPartialWriteDoesNotEraseALaterEvent` and `#lateEventThatIsRetriedOnceTheBatchIsRequestedLeavesNoKey`.
`#lateEventUnderAnotherEntityCoversItsRetryAfterTheBatch` and `#laterEventSurvivesABackdatedResendAndAnUnchangedOne` are expected failures.
