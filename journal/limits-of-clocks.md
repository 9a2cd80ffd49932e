# What wrong clocks and suspensions still break

Reviews suspected these cases, and `ClockLimitsTest` reproduces each in the simulator. Only the first is within the fault model, and it breaks no promise.

## An early source time

A leader's clock is 140 ms slow, and each link takes 150 ms. Its `source_time` then [precedes the request](source-time-of-a-wrong-clock.md).

| execution | the leader's clock | from the leader | to the leader |
| --- | --- | --- | --- |
| 1 | 140 ms slow | 150 ms | 150 ms |
| 2 | right | 290 ms | 10 ms |

Every node receives the same frames at the same readings of its clocks, so no node can tell them apart, or knows that another should lead. Only a producer's clock could, and that may be wrong too. A rule that adds 140 ms in the first adds them in the second.
There, a future-dated event would hide its key's correct events of the next 140 ms, with no wrong clock in the cluster. **No fix keeps the event order.**

## Two machines are suspended at once

Two machines have no link to the third, which leads. Either both stop for 5 s, clocks included, and resume together, or neither stops. They have the same states and readings in both executions, so they give the same bound.
In the first, the leader can accept an event meanwhile, and acknowledge it once the links return. So a true bound must be infinite, since the suspension can have any length.
No read could then be fresh between a leader's failure and the election. Nor could a view of a topic or a declared source while one of three machines is down, since its events need no leader to happen.
A review (a model) found that the argument covers no more: two suspended replicas that include the leader miss no accepted event.
With more machines, the same holds for any two whose clocks suffice for a bound. `latest` reads stay right. **No fix exists for a read that waits for no quorum.**

A client that is suspended after its last clock reading is in the same position. Its bound is still true at an instant between request and response, as promised.

## Most clocks are ahead, and events expire

Either all clocks jump ahead by an hour, or all machines are suspended for an hour and their wall clocks are then corrected. The readings are equal, and in the second execution retention must delete the events.
It can only delay that, and does: a horizon rises at most 10 times as fast as the monotonic clock. **No fix both deletes expired events and keeps these.**

A second part of this lead, a promotion that lost values after such a correction, [is fixed](bugs/clocks-and-sources/corrected-clocks-leave-wrong-times.md).

## Exactly half of the machines have one wrong time

If those are all replica machines, and the others stay down, [writes use that time](bugs/index-nodes/cold-start-needs-index-nodes.md). The replicas read the same as if their clocks were right and the cluster had been stopped for longer or shorter.
In that execution, most clocks are right and writes must resume. **No fix keeps those writes.** The test shows that the event is kept, and that no answer is wrong. With fast clocks, reads then wait as in the next case.

## Reads wait after most clocks were ahead

A partition that took a write refuses reads until the true time reaches that write's. **This is open**, and not proven unavoidable.

Evaluating reads at cluster time is not enough, since rows have evicted buckets by the log's time.

**Failed attempt.** A leader stamped its next entry with cluster time if the log's time was in the future, and the view was then rebuilt. In the simulator, with all clocks 20 minutes ahead and then corrected, reads resumed.
Counts, a retry, a restart and an erasure were right if the producers' clocks had been right. With a producer on one of the wrong clocks, it turned refusals into wrong `FRESH` answers:

| case | result | cause |
| --- | --- | --- |
| A later, correct event | `last` kept the event from the wrong time. | That event's order time is stored, and was plausible at its log append time, so no cap applies. |
| An erasure | It succeeded, and the key still counted that event. | An erasure covers the times up to its own, and the log no longer showed a later one. |

Both need every fold, retention and erasure to compare a record's offset with that of the step, since the stored times are the wrong part. That changes the event order and the segments' summaries for all clusters.
It would also replay every view after each such step, which for a small error takes longer than the wait. The attempt was not merged.
