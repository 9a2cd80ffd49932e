# Two processes of one node formed two quorums

**Found by** independent testers (models), on separate processes.

**Symptom.** A paused node was replaced on another machine and then resumed, or a cold copy started beside the cluster. Groups had
two leaders, up to 14,700 of 113,400 acknowledged events were lost, and healthy nodes halted.

**Cause.** `PeerLink` adopted whichever incarnation answered the latest challenge. That orders processes only if the older one is
dead. The resumed process had passed the restart rule long before, so it voted with its old log.

## Fix

Retiring the replaced incarnation fixes the reported case. Each further rule has a counterexample of its own, and a scenario that
breaks `committed entries agree` at its first seed without the rule (`scripts/mutate fencing`).

| counterexample | rule | scenario |
| --- | --- | --- |
| The old process resumes. | A link never returns to a replaced incarnation. | `REPLACED_PROCESS` |
| The peer has restarted, so the old process looks new. | Normally only one end of a link has retired an incarnation. If both have, their groups repeat the restart rule. | `FORGOTTEN_RETIREMENT` |
| A starting peer meets only the old process. | Reports name the incarnations that their senders have adopted, and must agree. | `RESTART_BESIDE_REPLACED_PROCESS` |
| The peer joined after the pause. | A replica repeats the restart rule if a newer leader or candidate is no member that it knows. | `REPLACED_PROCESS_AFTER_MOVE` |
| Two peers adopt two starting processes in opposite orders. | A second set of reports follows the first. | `CONCURRENT_STARTS` |

The hello also carries the incarnation (`PeerAdmissionTest`). A retired process is refused before it changes an address or reads a
file, and exits with code 78. A second process is refused while the first still sends, so a stray copy does not end a healthy node.

## Rejected

- **Storing retired ids.** An old or empty disk loses them, and a crash loop makes the list unbounded.
- **Retiring the newcomer when both ends have retired one.** A restarted peer can meet the superseded process first, and would then
  end the legitimate one.

## Cost

A restart takes one more round trip. A replacement for a process that is silent but still connected waits up to 2 s. Frames to a
restarted peer have 2 more bytes. The rules hold once all nodes run this release.

## Not covered

By reasoning, not reproduced: a learner needs only a majority's reports. If it never exchanges a frame with the replacement, is
promoted, and then reaches only the old process, which knew it as a member, no rule applies.
