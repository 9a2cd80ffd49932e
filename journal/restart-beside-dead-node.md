# A restart beside a dead node

## Problem

A restarted replica cannot tell its disk from an old copy, so it waited for reports from both peers. With one node dead, a clean
restart of another stopped 400 of 400 keys on three nodes, and 83 on five, until an operator ran `recover`. The metadata group
stopped too, so the dead node was never replaced.

## Options

| option | covers | cost |
| --- | --- | --- |
| A token that a clean shutdown leaves in one peer's memory | A clean restart of one node. | No loss of availability. A new shutdown handshake, and rules for when a token is void. Not built. |
| **Remove the dead voter** | Clean restarts, crashes, both survivors at once, and an empty or old disk on one. | Until it is readmitted, the removed replica cannot form a quorum with one survivor. |

That cost is inherent in covering crashes. A's report can suffice for B only if B has promised not to form a quorum with C. So the
timeout depends on the evidence. If C's machine refuses connections, C must restart and would need both peers anyway: 1 s. If C is
only unresponsive, it may be paused or cut off, and a fault that moves from C to A should not stop the group: 10 s.

## Rules

Removal is an ordinary membership change, and needs no new disk format. Raft's rules alone are not enough, because B may lose its disk.
Each row is a mutation in `scripts/mutations/pair.toml`, and failed within the first 10 seeds of its scenario.

| rule | without it |
| --- | --- |
| One report suffices only if the removal is known to be committed. | A appends the removal and is cut off. B and C commit more. B returns with an old disk, and believes A. |
| C returns as a learner, which both voters store before its promotion. | B promotes C and commits with it. A's log still shows the bare pair. |
| A pair's restart waits for its learner too. | The same, with A's log showing only a learner. |
| The leader commits nothing under a new membership until that entry itself commits. | C stores entries before its promotion, but not the promotion. They commit on B and C, while every report calls C a learner. |
| A follower derives no commit from the leader's durable index until it has stored the membership. | The same, decided by C. |

The first design kept the dead voter as a learner, so that it would still get heartbeats. Then "a learner is stored" no longer marked
the start of a return. The leader now replicates to every replica of the placement, member or not.

A pair promotes any responsive learner at once, even an empty one, since the quorum stays at two. So a replacement votes long before
it has copied history. A move therefore counts as finished only when all three replicas hold all data.

`recover --trust-disk` had to grow: with a pair's voter lost for good, the survivor could never have won an election. It now lets that
survivor campaign with the removed replica. The survivor has every commit, so nothing is lost if its disk is intact.

## Result

With one node killed and another restarted 5 s later, every key was fresh and writable 4.7 s after the restart on three nodes,
and 8.2 s after it on five. Each is one run on a busy machine, and includes the start of the JVM.
The drill `dead-peer` passed with no violation in 360,000 acknowledged events: beside a dead node, a clean restart, both survivors
killed, and an emptied disk. Writes stop while one of the two survivors is down, since a quorum needs both.

## Limits

A restart within 1 to 2 s of a peer's crash, or 10 to 11 s of its power loss, still waits for that peer or for an operator. So does a
peer's death during the first second of a restart.
