# The election storm

An independent tester (a model) made every disk of three nodes sync in 250 ms. In 20 s there were 289 transfers and 1,283 elections,
46% of decisions were refused or stale, and one write took 19.5 s.

## Causes

1. A batch waits for the running sync and then for its own, so its wait swings between one and two sync times. Each node crossed the
   400 ms threshold in turn, and yielded to a follower that was below it at that instant.
2. An election took two syncs in series, the candidate's and the voter's. Its timeout of 100 to 200 ms started a new pre-vote, which
   discarded the votes in flight.

## Options

| option | result |
| --- | --- |
| No threshold | The tester measured no election, and writes of up to 1.7 s. But one stalled disk keeps its leaderships, and failover on slow disks still takes seconds. |
| Add the slowest peer's sync time to every timeout | Not built: one stalled disk would delay elections between the two healthy replicas. |
| Compare with the peers, and let an election outlast its timeout | Chosen. |

## The rules

- Heartbeats carry the node's longest WAL wait of the last 2 to 4 s. A leader yields when its pending batch is older than 400 ms and than
  three times that peak. Equal disks differ by a factor of 2 at most. A peak is needed because disks also recover at different instants.
- An idle disk seems fast, so a node syncs empty batches while a peer reports over 200 ms.
- A leadership does not return to a preferred node that reports over 200 ms, unless a move needs it. The cost: disks that always sync in
  over 100 ms keep an uneven number of leaderships.
- A candidate requests votes while it syncs its own, which counts once it is durable. With serial syncs the third replica does not learn
  of the election before its own timeout, and splits the vote.
- A replica with an unsynced vote neither starts nor grants a pre-vote. A late vote counts until the term ends.
- After its vote, a replica adds its own peak to its timeout. A transfer's timeout adds the successor's. The timeout for a silent leader is
  unchanged, since heartbeats need no disk.

## Results

The tester's run now has no transfer, 0 of 3,800 decisions refused or stale, and a slowest write of 1.2 s. `SlowDiskElectionTest` covers
200 ms to 1 s; 12 of its first 16 cases failed before, with up to 22 terms in 15 s. Removing any one rule fails it.

A proof waits for the commit of the leader's last entry, so its age reaches two sync times. At 1 s that exceeds a budget of 2 s without any election.
