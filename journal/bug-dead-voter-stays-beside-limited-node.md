# A dead voter stayed beside a node that accepts no writes (partly open)

**Found by** a review of [the fix for a full disk](bug-preallocated-wal-hides-full-disk.md), and reproduced in the simulator.

**Symptom.** A dead voter was not removed while one of the other two had a full disk or was at a memory limit. A restart of either then waits for the dead one, or for `recover`.

**Cause.** No pair formed with a voter that accepts no writes, and a reply did not say why it accepts none.

**Fix, for a memory limit.** Such a replica still stores membership entries, and the data entries that a quorum needs, so its pair can readmit the third voter. A reply now says in an
optional field whether the WAL is low on space. Only that, or a probe entry that is not stored, prevents a pair. c74e9a4 never sends the field, and skips it. The change only affects when a legal step is proposed.

## Open: a full disk

**Failed attempt.** Form the pair anyway once the voter has been unresponsive for 10 s. The dead voter was removed. But if the preallocated WAL then ran out, the pair could not commit its
return, and stayed blocked with two healthy nodes running. The leader cannot know which will happen first. The attempt is undone.

It could not cover a loaded cluster either. Both voters of a pair must store the membership entry, and so all entries before it. A full node has refused those that the other two committed.
The same holds for a replica that has no memory to catch up. The voter is removed once space is freed.

**Tests.** `DelayedVoterRemovalTest`. `deadVoterIsRemovedBesideAFullDisk` is the expected failure, and the attempt failed `voterReturnsAfterThePreallocatedWalIsExhausted`.
