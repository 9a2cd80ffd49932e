# A minority of clocks set the cluster time

An independent tester (a model) found three cases with one cause: cluster time was the upper median of whichever peers had sent a frame.

| case | how it showed |
| --- | --- |
| Four of five nodes start, two of them 2 h ahead. | All four adopted that time, their logs kept it, and `FRESH` answers had empty 1 h windows. |
| A replica and an index node are 2 minutes ahead. | The index node heard only the three replicas, so two of its four clocks were wrong. |
| One node is dead, one is 1.5 s ahead, and the third restarts. | Two clocks disagreed, so it never trusted a time, and refused its partitions' writes. |

## Fix

`ClockVoters` takes the voters from the metadata, whether or not they run: one for each machine if there are three, and otherwise each
node. A node asks each for a sample every 2 s. The known samples limit the median of the *whole* set to a range. A node
first trusts the time when that range is under 1 s wide. From then on, its time runs on the monotonic clock, and is only clamped into the range.

A starting node with no such majority adopts a peer's trusted time. That is a new message, so it needs feature level 2. A `Heartbeat` field
would need no level, but would not reach index nodes. The adopted time is no vote.

If most clocks were ahead, a log's source times stay ahead, and bases have evicted by them. Reads of such a partition are now refused, and
`problems` says so, until the time catches up.

A review suspected two deletions after such a jump, and unit tests confirmed both:

- A stream's first retention horizon has no speed limit, and never fell, so it deleted every later event. A horizon that is within the
  retention now falls. A feature applied in between [is rebuilt](../views-and-catalog/feature-keeps-wrong-horizon.md).
- The rejected store expired by the time alone. It now waits for the horizon too.

| option | why not |
| --- | --- |
| The lower median | Half of the clocks would win by being slow. |
| Only the metadata group votes. | Two wrong clocks would decide for any cluster. |
| All nodes vote. | 1,000 nodes would need 500,000 connections. Above 15 machines, each node uses 15 at equal distances, so 8 wrong ones could mislead it, until [a later fix](sampled-clocks-set-time.md). |

## Cost

After all nodes have stopped, none serves until most voters run and agree. Two nodes of three whose clocks differ by over 1 s cannot tell which
is right, so they wait if both restart beside a dead third. They read the same clocks and disks whether one clock is 1.5 s fast, or the other is 1.5 s slow and
the restart took 1.5 s longer. Storing each node's last known error would be a good guess for an error that predates the restart. It needs a new file, and was not built.

A node of a large cluster has up to 28 more peers, with two frames every 2 s each.

The simulator's `HALF_OF_CLOCKS_WRONG`, `WrongClocksTest`, `RetentionHorizonsTest` and `RejectedExpiryTest` show the cases.
`scripts/mutate clocks` removes each rule.
