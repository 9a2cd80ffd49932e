# A start beside an unresponsive voter stops its partitions

**Found by** independent testers (models), on separate processes. It is fixed for SIGTERM, and open for a crash and for a first start.

**Symptom.** Node B restarts 3 s after node C has stopped responding, or founding node C never starts. Two of three nodes run, but their
partitions wait for C's report until an operator runs `recover`.

## SIGTERM: fixed

A stopping node asks its peers for a frame. If a voter does not answer and a quorum does, it keeps serving until the removal has committed, for at
most 12 s. The first version accepted any frame that arrived after the signal, and one that was already in flight hid the failure. Only an
echo of a later clock reading counts now.

**Cost.** A shutdown takes up to 12 s longer just after a peer's failure, and 0.5 s longer without a quorum.

## A crash: no safe fix

| execution 1 | execution 2 |
| --- | --- |
| A is cut off briefly, and nothing commits. | A is cut off briefly. B and C commit an event. |
| C stops responding. B restarts with its disk. | C stops responding. B restarts with a copy from before the event. |

A and B end in the same state, and only one replica has lost data. So a rule that resumes in the first execution loses an acknowledged event in
the second. A marker on B's disk is copied with it, and a shorter removal timeout only narrows the window.

The argument does not cover every group. If A led throughout, its log has every commit of its term. But A cannot rule out a later term: B
and C need only 0.3 s to elect a leader after A last heard from B, and a restart takes longer. Excluding that needs B's promise not to form a
quorum with C, which is what the removal is. A promise that expires would cover quick restarts, as in the reported case. But it leaves the
crashes before the promise and the restarts after it, and a suspended clock on A could then lose events, so it is not built.

## A first start: no safe fix within a group

If any two founding nodes may elect a leader, B and C can commit before A first starts. B then returns with an image of its formatted disk while C
is unresponsive, and A and B found the group again. A durable record of the reports sent does not help, since A has sent none. Allowing only
one fixed pair is safe, but helps for one missing node in three. The metadata could record which nodes have ever started, and so release the
partitions, but not its own group. That needs a new metadata format, and is not built.

## A second review

The argument for a crash holds. In the reported case, A heard B until the kill, but B and C could have elected a leader while A heard neither.

For a first start, two designs were worked out and not built. One founds each group with a pair that the metadata selects once. The other requires
all votes in the first election, and lets one selected pair remove the third voter if neither has ever voted. In both, the metadata group's pair
must be fixed, so a three-node cluster gains for one absent node of three.

Both also conflict with `recover`, which needs no metadata leader. Let {A, B} be the selected pair. B and C found the group with `recover` on intact
disks while A is absent, and commit. B then returns with an image of its formatted disk, and A starts while C is unresponsive. A and B are in the state
of a first start, so they would found the group again, although only one replica lost data. Today they wait. A cluster that has never run holds
nothing, so `recover` on it is safe, and only the operator knows that it has never run.

## A third review

Both cases still fail on separate processes, and both arguments hold. The last one covers any automatic rule, also with a fourth node and a running metadata group: B and C
may have run before any other node started, so no surviving disk records it.

## A fourth review

The crash is one side of a [general choice](../../two-failures.md). That entry also takes a disk from before `recover` out of the fault model, so only the first argument
for a first start remains, and it covers three nodes. With more, the metadata could select each partition's founding voters once. That is not built: every new
cluster would wait for it, and in the reported case the absent node is a metadata voter.

**Tests.** `UnresponsiveVoterTest`, with two expected failures, and `FaultIntegrationTest.cleanRestartJustAfterAPeerFailsNeedsNoOperator`.
