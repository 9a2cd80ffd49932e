# The resend filter dropped a later event that reused an erased event's id

**Found by** a review's model check in the simulator. A card was erased 40 s after an event. A new event with that id came at 150 s, after the resend window, and was a `DUPLICATE`. If it came before the batch and had a retry, the batch deleted it.

**Cause.** All ids of an erasure shared one last time, which included 5 minutes for a fast clock. The collection also took any alias in the 130 s after the erasure for a retry of the erased event.

**Fix.** Each id has its own last time (`ErasedId.maxTime`): the end of its resend window, or the event time of a known attempt. An open window adds the lead of that event's own clock. An alias is a retry only within the window of the covered record, unless a rekey may have copied it.

**What remains.** The id of a future-dated event stays covered until its event time, since a partition that missed a retry cannot list that retry's time. `ErasureLimitsTest#idOfAFutureDatedEventCountsAgainAfterItsResendWindow` is an expected failure.

**Cost.** Times for each id need feature level 4, and about double the filter's size in the metadata and the store. Before that level, an erasure's ids share the highest of their times.

**Tests.** `ErasedResendTest#idThatIsReusedAfterItsResendWindowIsALaterEvent`, `ErasedIdPagesTest#pagesKeepTheWidestTimesOfEachId`
