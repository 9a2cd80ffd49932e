# Placement by load and disk space

**Problem.** The planner counted replicas. With 35 days of history, the busiest merchant's partition has 34 times the mean
rate and 1.1 TB, and its nodes held as many other partitions as the rest. It could be given to a node without looking at
free space. And the 60 s replacement delay started about 0.8 TB of copies during an ordinary reboot.

## Where the load is measured

These options were compared on paper.

| option | verdict |
| --- | --- |
| Each replica reports a moving average | A restart resets it, so a rolling upgrade would change the weights and move history. |
| The metadata leader derives rates from reported offsets | Offsets survive restarts. But a new leader has no rates at first, and would undo the balance. |
| The same, with integer weights stored in the metadata (chosen) | Ordinary partitions keep weight 1 and cause no delta. A plan stays a function of the metadata and the disks. |

Weights are relative to the median, since a few busy partitions raise the mean. The shares of a fifth, two fifths and two
fifths are an estimate, not a fit to measured CPU time.

## Result

In the planner's model of 100 nodes and 2,000 partitions, with two of weight 28 and 15 (`WeightedPlacementTest`):

| | highest load; mean 61.2 | fewest replicas on a node | replicas copied | most peers |
| --- | --- | --- | --- | --- |
| by count | 87 | 60 | | |
| by weight | 68 | 41 | 75, none of them the busiest partition's | 8 |

The effect on read latency was not measured on real machines.

## Reboots and repairs

- The mean load was taken over running nodes. With weights, a busy node's reboot lowers it, and other nodes then look
  overloaded. A node that is down now keeps its share until it is replaced.
- A replacement is cancelled if its node returns with more history than the receiver has. That is true at the start of any
  balancing move too, so the placement records which moves are replacements.
- The limit of 8 moves a node made most of a dead node's partitions wait on two voters for other partitions' old history.
  Those replacements are now exempt.
- The cost of the 10-minute delay is 9 more minutes on two replicas after a real loss. `drain` skips it.

## Reads, and a faster reaction

On 100 machines, the busiest partition caused 29,641 late decisions. Its weight omitted its 4,800 reads a second, and first changed after 15 minutes.
Replicas now report their read rates. A read took about 45 µs on one replica, and a record 3.7 µs on each of three, so a read counts as 4 records.

One short period for all changes would move history for every wave of traffic. So only a large change takes 80 s. Each partition keeps the length and the
smallest value of its current deviation; a window of 45 samples would take 7 MB for 20,000 partitions.
