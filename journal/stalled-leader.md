# A decision whose leader stalls

**Problem.** A decision with `write` waits for three particular leaders, and no hedge avoids a stalled one. On twelve quiet machines, 10.5% were late. Nothing said why a third of the failures were `UNAVAILABLE`.

## Counting first

Each decision now has a `DecisionTrace`, and the benchmark gives each late one exactly one cause. One run on twelve two-core machines:

| cause | % of decisions |
| --- | --- |
| The last of the three acknowledgments | 6.3 |
| [The client's own limit](client-overload.md) | 3.0 |
| A node shed the position | 0.85 |
| The first acknowledgment; the position after it; the order of delivery | 0.28; 0.04; 0.04 |

The client's queue took 0.05 ms at the median and 1.4 ms at p99, and its preparation 0.003 ms. Decisions have no linger and no relay, so the client had no wait to remove.
Only 7 of 504,000 decisions were answered by the documented fallback: the benchmark used the default timeout of 1 s, so that started after 750 ms.

## The fallback

| option | why |
| --- | --- |
| A `session` read, which needs no quorum | Rejected. The manual promises a `latest` read, which has every acknowledged event. It later became [an option](fallback-reads.md). |
| Deliver the fallback as soon as it arrives | Rejected. A position is worth more, and the timeout says how long the caller can wait for it. |
| **A `latest` read on a follower, delivered at the timeout** | Chosen. The benchmark's `--decision-timeout` sets that as a scorer would. |

Twelve simulated nodes each stall for 2% of the time, for 80 ms on average. A transit takes 2 to 4 ms, and the timeout is 90 ms. Each row is one run of 20,000 decisions, and adds to the last.

| change | refused, % | fresh without all positions, % |
| --- | --- | --- |
| Before | 1.19 | 0.80 |
| The read starts after half of the timeout, unless most acknowledgments are that slow. It avoids the leader. An overtaken position takes the later answer. An acknowledgment with no answer yet is withdrawn. | 0.78 | 1.09 |
| The two followers commit what both have synced, so that they can release the read | 0.005 | 1.64 |

- **Withdrawing an acknowledgment** accounted for 0.05 points. An acknowledged write promises that the fallback has the event. If it arrives just before the timeout, no such answer can follow, so the caller gets the earlier answer and `UNKNOWN`.
- **An overtaken position** needs no new read. The result that overtook it has a record that this call appended, and so every write that was acknowledged before the call.
- **The client's part alone made real machines worse:** 27% late, against 10.5 and 21% on the same machines. Positions now expired at the nodes, and the client's limit took each expiry on a busy node for an overload.

With the followers' commit, the nodes' other changes and the new limit, twelve quiet machines had 1.2% late, and 3.6% more that were fresh without a position. The limit still had [a leak](client-overload.md#what-failed) then.
After that fix, another run had 0.38% late, and 1.6% without a position.

## A leader that is slow, but not silent

Over half of those late decisions were refused while they waited for the last acknowledgment, and the simulator showed one cause. A follower checked its poll only when a report arrived, and a busy partition then always has uncommitted entries. It polled again only for a silent leader.
It now checks the same reports again after each commit. With paced simulated nodes whose links have 50 ms of delay for 3% of the time, the refused share fell from 1.03 to 0.22%.
Nodes that each run for only 3 ms in 40, during 12% of the time, stayed at 4%. Two replicas of a partition are often affected at once there.

## Results without a position

A recorded history under kills, pauses and cuts had 163 acknowledged results that lacked `before_write` within 0.5 s of their first send. A temporary log of each reason showed only the [session rules](../docs/decisions.md#sessions):

| case | count |
| --- | --- |
| A retry, whose session had meanwhile received a later result for the key, or which followed such a read in its own decision | 152 |
| A retry over HTTP, whose position was below what its token had at its first known send | 6 |
| A first send that was overtaken, or followed such a read | 5 |

Five later records had 299 such results among 257,667, and a script explained all but one. That one was overtaken too: a later decision on its device reached its timeout of 13 ms, and was delivered 0.15 ms earlier. The script ignored the last 0.2 ms.

A fallback is no substitute for a position: concurrent payments can see the same count, and the event must be resent. So the benchmark reports their share beside the late one.
