# A thousand processes, and the metadata leader

**Problem.** On 1,000 processes the metadata leader had 1,097 connections and 1,360 frames a second, decoded 1,000 full reports a
second, and listed 20,000 partitions on its event loop for every poll of replay progress. It lost its leadership twice while a lost
machine waited for repair, which took 233 s.

## Changes

| change | what it bounds |
| --- | --- |
| From 65 nodes, each 32 consecutive nodes share a relay, which batches their messages to the leader. | The leader has one connection for each 32 nodes, and the relays together send it about 160 frames a second at any size. |
| An unchanged report is sent every 4 ms times the node count, with keepalives between. A changed one goes at once. | 250 periodic reports a second. Progress is up to 4 s old at 1,000 nodes. |
| `/v1/views` asks for no partitions. A status of over 500 partitions is built, encoded and decoded on workers. | Polling a replay costs the same at any size. The full status is still 4.2 MB, since it lists every partition. |
| A peer connection closes after 30 s without traffic. | Connections from one-time requests. |

They were measured together only. Dedicated metadata nodes were not built: they would move the load without reducing it. Failure
detection by a node's replication peers was not built either: replays are the steady state, and their progress needs reports anyway.

## The run

Commit 220605c ran 16 nodes with TLS on each of 62 8-core machines, with 19,840 partitions. Eight more joined from another machine. Each
node had a 768 MiB heap and saw two processors. This is one run.

| figure | a node (median) | a relay | the metadata leader |
| --- | --- | --- | --- |
| without load: cores; event loop alone | 0.15; 0.12 | 0.15 to 0.17 | 0.28; 0.20 |
| frames sent a second | 392 | 429, 813 | 852 |
| connections | 10 | 45, 47 | 74 |
| resident memory, MiB | 459 | 460 | 685 |
| at 1% of the load: cores; frames; connections, with clients | 0.33; 383; 37 | 0.31 to 0.37; 429, 624; 71, 75 | 0.51 to 0.56; 359 to 569; 92 to 124 |

On 128 processes, a node without load sent 390 frames a second on about 11 connections, so neither grows with the cluster.

| step | result |
| --- | --- |
| start to ready | 25 to 44 s on 59 machines; 87 s on the voters' three, and for the joining nodes |
| a machine of 16 nodes destroyed, without load | `DOWN` after 6 to 9 s; all 960 replicas replaced after 82 s, of which 60 s is the replacement delay; no leader change |
| 0.1% of the load (3,000 events and 600 decisions a second), 40 s, 984 nodes | context age p50 39 ms; 327 of 24,000 decisions late; replays at 6.5x; no violation |
| 1% of the load over a tenth of the keys, 105 s | 3.1 million events acknowledged, none refused, no violation; 68% of decisions not fresh, and acknowledgment gaps of up to 18 s |

The machines could not carry 1%. They were 47% busy without load and 86% with it, when the JVMs were compiling their data path for the
first time. Event loops then stalled past the election timeout, and the metadata leader changed at least seven times. An idle node's
0.12 core is wake-ups: 390 frames a second keep the watermarks of its 60 replicas fresh.

## What the run showed to be wrong

- **A node that heard no leader dialed the voters directly.** At start-up no leader exists, so all 1,000 did, and the TLS handshakes stalled
  the cold voters for 45 s. A new leader then marked 303 nodes `DOWN` for 5 s. Such a node now tries another group's relay.
  `ControlRelayTest` covers it, and the [second run](#a-second-run) includes it.
- **`init add-node` took 57 s**, since it parsed 1,000 files that each list 1,000 founders. It now reads only each file's own keys, in 3 s.
- Three generators ran out of memory with the checker's state for 610 million keys, hence the tenth.
- The first 1% load was started while the voters were still stalled, and its generators timed out. The repair above was therefore measured without load.

A trial on 128 processes, 16 to a machine, came first. They were ready in 29 to 40 s. At 1% of their load, 220 of 30,720 decisions were late and replays
reached 0.7x, with no violation. It showed neither fault above.

## A second run

Commit c0f87fd ran 1,000 founding nodes with TLS and 20,000 partitions, without load. The heap, the two visible processors and the
60 s replacement delay were as before, and `memory_limit` was 256 MiB. There were 4 nodes on each of 166 2-core machines, and 16 or 17 on each of
20 8-core machines, which held the metadata voters. That is 2.03 processes a core, against 2.00. One client polled the full status every
2 to 3 s. Each figure is from one run.

| step | 220605c | c0f87fd |
| --- | --- | --- |
| a node's start to ready | 25 to 44 s on 59 machines | 21 to 53 s; median 34 s, p90 42 s |
| the same on the voters' machines | 87 s | 27 to 52 s |
| all nodes ready | 87 s | 61 s after the first start; the starts were spread over 15 s |
| nodes wrongly marked `DOWN` at start-up | 303, for 5 s | 83, for under 9 s |
| fault | one machine of 16 nodes destroyed | SIGKILL to the 25 nodes of three machines, within 2 s |
| `DOWN` after | 6 to 9 s | 5 to 8 s |
| all replicas replaced after | 82 s, for 960 | 69 s, for 1,509 |
| metadata leader changes during the repair | 0 | 0 |

The cluster as a whole starts and repairs sooner, although the slowest nodes outside the voters' machines took 9 s longer. The comparison
favors the second run in two ways: its starts were not simultaneous, and a killed process refuses connections, where a destroyed machine is silent.

- **The metadata group is still unstable at start-up.** With the machines 100% busy, it went from term 2 to term 9 in 7 s, and three leaders
  gave up their leadership for a lost quorum. The wrong `DOWN` states followed the next transfer, to the preferred leader.
- **A founding node that never starts blocks its partitions.** The repair was measured on an earlier start of the same cluster, in which
  two machines had not received the build. Their 8 nodes were `DOWN`, and replacements were assigned. But 480 partitions, 60 for each, still
  had no leader six minutes later, and 52 other nodes stayed `STARTING`. The likely cause is the restart rule, which waits for a report from
  every voter. Those partitions are left out of the repair time. That start was spread over 109 s, so it gives no start time.
