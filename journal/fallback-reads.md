# The fallback of a decision with `write`

**Problem.** On [100 machines](decisions-on-separate-machines.md), 4.08% of such decisions were late, although plain reads were late 0.04% of the time at quiet generators.
The [fallback](stalled-leader.md#the-fallback) rescued half of the late positions, and nothing said why it missed the others.

## Counting first

A trace now has a `MissedPosition` for each key without a position. These are one run's 4.4 million decisions at eleven quiet generators, on slower machines, with 5.6% late:

| % of decisions | the position waited for | the fallback |
| --- | --- | --- |
| 4.5, late | A commit (2.4), a silent leader (1.3), its answer (0.6) or a new leader (0.2) | Was sent, but unanswered |
| 0.04, late | Any of those | Was refused by the budget |
| 1.0, late | Nothing: the client shed the decision, and 0.9 of them with their reads | |
| 1.7, timely | The same | Answered |
| 1.5, timely | Nothing: a later decision on its key overtook it | Answered |
| 1.1, timely | A commit, a leader or its answer | Answered |

**The budget had been the first guess, and was wrong.** The median fallback left after 67 ms of 90, since it waited for twice the median acknowledgment. A fifth of those were answered, against 94% of the ones that shed decisions sent at once.

## What a fallback can promise

A `latest` read needs two of three replicas, since any two may have committed a write. A plain read needs one. So no timing makes them equally available.

| option | why |
| --- | --- |
| A `session` read by default | Rejected. The manual of 0.4.0 promises `latest` or `REFUSED`, and an old program would not see the difference. |
| The client asks both followers whether their uncommitted entries have the key | Not built. It saves a round trip, but needs the same two replicas, and a busy key always has such an entry. |
| A default timeout that ends at 90 ms | Rejected. On a slow disk or across regions, a first copy would be `UNKNOWN` instead of `ACCEPTED`. |
| **`fallback: session`, beside the timeout** | Chosen. After an acknowledgment, the read asks for that offset, so it still has the event. |

## In the simulator

Twelve paced nodes each spend 15% of the time in episodes of 35 to 310 ms, in which they stop or run for 1 ms in about 17. A decision has three keys, and a timeout of 90 ms.
Each row is one run of 30,000 decisions, of which about 6% miss a position. The two groups of rows each add to the last.

| change | late, % | frames a decision |
| --- | --- | --- |
| `latest`, before | 1.21 | 3.35 |
| No budget for its first request | 1.01 | 3.41 |
| It leaves after 30 ms instead of 45 (reverted) | 0.75 | 3.75 |
| No probes beside a leader that acknowledges other records; the budget again | 0.90 | 3.27 |
| `session`, leaving after 59 ms; after 45 | 0.23; 0.057 | 3.63; 3.89 |
| The other keys' positions give it its second clock | 0.053 | 3.75 |
| It leaves after 50 ms; no such probes; the budget | 0.067 | 3.25 |

If both other replicas stalled, an answer had no second clock, although other nodes were answering. It now asks one of them. That applies to plain reads too.

## Fallbacks were feedback

The first run of `session` on 100 machines was worse than `latest`: 11.9% late at quiet generators, and 5.4 frames a decision against 4.2. A change of the nodes' priorities was in the same run. Packets were the limit there, and most keys were overdue.

| change | effect |
| --- | --- |
| A fallback needs the [attempt budget](attempt-budget.md), and pays back only if it is delivered. | Where every position took 80 ms, 105 fallbacks for 1,500 decisions, instead of 1,518. |
| A late record probes only a leader that has acknowledged nothing for 200 ms. | Two frames fewer for each late record. |
| A leader's held events share frames. | 327 frames instead of 3,380 for the same backlog. |
| A decision outwaits an earlier one on its key, instead of stopping at half of its remaining timeout. | Overtaken positions fell from 1.5% to 0.1% on 100 machines, in different runs. |

## On separate machines

Three groups of twelve two-core machines ran at 1.15 times their load, with replays. Each cell is one run of 70 s: % late at quiet generators, and % without a position at all of them.
The builds differed too, and steal time by more than the variants did.

| group | `latest` | `session` | `session` with no [limit](client-overload.md) |
| --- | --- | --- | --- |
| 1 | 3.2; 6.0 | 0.48; 7.1 | 0.92; 8.5 |
| 2 | 0.92; 4.0 | 0.72; 8.3 | 1.07; 7.0 |
| 3 | 9.1; 6.4 | 2.2; 6.9 | |

In group 2's `session` run, 59% of the late decisions were stalls of their generator, and five of 17 windows had none late. The limit caused 45% of the missing positions, but removing it gained none, so it stays.

On 100 machines of which a tenth lost over 0.7 core, `session` had 2.65% late at quiet generators, and 26% without a position. **The target of 0.1% is not met.**

## Not changed

- **A transfer of leadership** already costs one hop. Three changes of the leader zone in the simulator caused 1,505 resends, and none of 24,000 decisions lost a position. On machines, changes of leader caused up to 2.4% of the missing positions.
- **A shed decision** holds all of its records, so it also loses the positions of its other keys.

**Tests.** `FallbackReadTest`, `StalledLeaderTest`, `StalledPeersTest` and `DecisionAdmissionTest`.
