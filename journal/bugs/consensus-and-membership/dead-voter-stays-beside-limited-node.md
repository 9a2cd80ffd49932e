# A dead voter stayed beside a node that accepts no writes (partly open)

**Found by** a review of [the fix for a full disk](../disks-and-recovery/preallocated-wal-hides-full-disk.md), and reproduced in the simulator.

**Symptom.** A dead voter was not removed while one of the other two had a full disk or was at a memory limit. A restart of either then waits for the dead one, or for `recover`.

**Cause.** No pair formed with a voter that accepts no writes, and a reply did not say why it accepts none.

**Fix, for a memory limit.** Such a replica still stores membership entries, and the data entries that a quorum needs, so its pair can readmit the third voter. A reply now says in an
optional field whether the WAL is low on space. Only that, or a probe entry that is not stored, prevents a pair. c74e9a4 never sends the field, and skips it. The change only affects when a legal step is proposed.

## Open: a full disk

**Failed attempt.** Form the pair anyway once the voter has been unresponsive for 10 s. The dead voter was removed. But if the preallocated WAL then ran out, the pair could not commit its
return, and stayed blocked with two healthy nodes running. The leader cannot know which will happen first. The attempt is undone.

It could not cover a loaded cluster either. Both voters of a pair must store the membership entry, and so all entries before it. A full node has refused those that the other two committed.
The same holds for a replica that has no memory to catch up. The voter is removed once space is freed.

## Why no removal is safe

A is healthy, B's disk is full or B cannot catch up, and C is silent. A removal promises that A and B resume without C after either restarts.
The assumptions are those of the fault model: a restarted replica may have an old disk, a silent node may return, and a full disk may refuse every further write.

**If B lacks a committed entry,** the promise loses data. This is the case under load, since A and C commit what B refuses.

| step | execution 1 | execution 2 |
| --- | --- | --- |
| 1 | A stops, and its disk has no more than B's. | A's disk is copied in that state. A and C then acknowledge an event, which B refuses. |
| 2 | C falls silent. A starts. | C falls silent. A starts with the copy. |

B can know from memory that the event exists, but cannot supply it. Only C has it. So in execution 2 the group must wait for C, whatever A and B agreed before, and only one replica has lost data.
If B restarts too, the executions are identical for A and B, so the group must also wait in the first. B must therefore store every committed entry before the promise, and it cannot.

**If B has every entry,** the promise breaks the one for a single faulty node. Suppose that the group has made it, B's disk then refuses all writes, and C returns.
Only B is faulty now, so A and C must acknowledge events. B's disk cannot record that.

| step | execution 1 | execution 2 |
| --- | --- | --- |
| 1 | C stays silent. | C returns. A's disk is copied, and then A and C acknowledge an event. |
| 2 | A and B stop. B gets space, and both start. | All three stop. B gets space and starts, and A starts with the copy. |

A and B have the same disks in both, and C is silent. By the promise they resume in execution 1, and so they lose the event in execution 2. Hence A and C must not acknowledge it: all writes stop until B has space, with two healthy nodes running.
A leader cannot tell whether C will return, or whether B's last preallocated bytes will outlast its votes and restarts, so no timeout selects the harmless cases.

With a healthy B the same outage needs a [new fault after the removal](../../two-failures.md). Here B is already known to be faulty. And while B accepts no writes, the pair would accept none either.

**Not excluded.** A membership in which A is part of every quorum would let B restart beside a dead C, though not A. It is the option "only one voter may take over" of that entry, and is not built.

**Tests.** `DelayedVoterRemovalTest`. `deadVoterIsRemovedBesideAFullDisk` is the expected failure, and the attempt failed `voterReturnsAfterThePreallocatedWalIsExhausted`.

A review (a model) found that the proof holds for a symmetric pair whose three replicas are the only witnesses. It does not cover the asymmetric membership, or a record in the object store or on a fourth node that A and C have committed without B.
