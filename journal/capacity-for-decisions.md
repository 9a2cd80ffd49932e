# Capacity for decisions with `write`

**Problem.** On [100 two-core machines](decisions-on-separate-machines.md), 4% of such decisions were late, and 4% more lacked their position. Once or twice a second, an event loop did not sleep for 35 to 310 ms.

## What a backlog consists of

**The guess was periodic work that comes at once,** such as ticks, reports or seals. Timestamped profiles of two nodes refute it. In 20 s with a sample every 3 ms, no kind of step had more than four samples in a row.
A profile of 144,000 samples is as flat: ticks take 2.4% of the loop, housekeeping 2.3% and reports 1.2%.

The loop is short of CPU time instead. Each row is a range of the nodes' 10 s intervals in that run, ordered by their slow decisions:

| intervals | the loop: running; waiting for a CPU | steal | compiler, collector and sealing, cores | writes that queued for over 32 ms, % |
| --- | --- | --- | --- | --- |
| The best quarter | 0.39; 0.16 | 0.06 | 0.06 | 0 |
| The second | 0.41; 0.18 | 0.09 | 0.07 | 0.03 |
| The third | 0.44; 0.21 | 0.10 | 0.07 | 0.3 |
| 75 to 90% | 0.45; 0.23 | 0.12 | 0.09 | 1.0 |
| The worst 1% | 0.48; 0.31 | 0.16 | 0.11 | 6.8 |

The loop and the network's tunnel need a whole core together. A background thread at nice 0 or 5 takes the other one, since its service's CPU weight is ten times the tunnel's.
In a regression within each node, a core of sealing, compiling or collecting cost two to four times as many slow writes as a core of steal time.

## Seven options at once

Two runs on 100 machines gave each node a combination of options, by the bits of its id. A regression on those, the node's decision rate and its steal time gives each option's own effect.
A cell has both runs. The standard errors are about 2 for the slow writes, and 0.007 for the shares. The method cannot see an effect on a node's peers or clients.

| option | writes a second that queued for over 32 ms | the loop: running | waiting | kept |
| --- | --- | --- | --- | --- |
| None | 15; 14 | 0.451; 0.448 | 0.211; 0.212 | |
| Background threads at nice 11 | -4.2; -3.7 | 0; +0.005 | -0.011; -0.006 | |
| At nice 19 | -6.4; -7.0 | +0.014; +0.006 | -0.019; -0.027 | |
| **At idle priority** | -7.6; -7.3 | +0.016; +0.008 | -0.015; -0.029 | yes |
| **Polls every 4 ms instead of 2** | -4.1; -0.8 | -0.020; -0.007 | -0.034; -0.019 | yes |
| A separate loop for the connections | -4.8; -6.0 | -0.092; -0.094 | +0.022; +0.030 | no |
| The JVM's default inlining limits | +1.5; +0.5 | -0.029; -0.027 | +0.005; +0.009 | no |
| Transparent huge pages | +1.4; +4.3 | +0.004; +0.012 | -0.002; +0.004 | no |
| A time slice of 4 ms instead of 1 | +1.2; +0.1 | 0; +0.001 | +0.019; +0.015 | no |

- **The second loop only moves the wait.** A write's time in that loop is not counted here, and the later steps were no faster. The machine is the limit, and not one thread.
- **Default inlining** saves 6% of the loop, but the compiler took 0.1 core more for over four minutes.
- **Idle priority needs a way back.** No unprivileged thread can leave it, so the systemd unit sets `LimitNICE=+0`. `BackgroundThreads` restores a thread's share once it has waited a second. Without that limit, it changes nothing.
- **It was suspected of starving the tunnel.** A third run had it on all nodes, and was worse: 11.9% late at quiet generators against 5.6. That build also sent 5.4 frames a decision instead of 4.2.
  Three groups of twelve machines then had 4.8% late without it and 1.2% with it, in one run each on different machines.
- **Pinning** the loop to one CPU and the idle threads to the other had 2.0 and 11% late on two of those groups, so it showed no gain.
- In the third run, polls every 6 ms and a time slice of 0.2 ms gained nothing.

## Replays beside queued decisions

In the late intervals of those twelve machines, replays still took 0.13 to 0.26 core, at over 200 times the live rate. Steal time comes in periods of 10 to 40 s, but the [control law](operating-targets.md) lets a replay return within a second.
So cbb6b137 left them a quarter of the spare CPUs while over 0.1% of the last seconds' decisions had queued for 32 ms. A first version left a fixed 0.1 core, which nearly stopped a simulated replay with long slices.

**It gained nothing, and was removed.** In one run on 100 machines with much steal time, half of the nodes had it. The last column is the standard error of the difference.

| a mean node | with | without | error |
| --- | --- | --- | --- |
| Replay, cores | 0.06 | 0.13 | 0.01 |
| Steal time, cores | 0.29 | 0.28 | 0.05 |
| Writes a second that queued for over 32 ms | 21 | 18 | 5 |
| Those whose later steps took over 64 ms | 20 | 12 | 3 |

## Six cores

Three nodes had six cores of a quiet machine, and three such clusters ran side by side. Each figure is one run of 20 s, after 70 s.

**A busy loop's own queue no longer slows replays.** Admission took a tick's lateness for a delay that replays cause, although the loop waited for a CPU 2% as long as it ran. Only that share of the lateness now counts on a busy loop.

| load | admission | late, in each run | context age p99.9, ms | replay | held |
| --- | --- | --- | --- | --- | --- |
| Factor 7 with `--decide` | before | 0 | 50 | 4.4x | no |
| | a first form of the change | 0; 0; 0 | 46; 42; 44 | 5.1-5.4x | 3 of 3 |
| | the final form, on another host | 24; 0; 0; 14; 0; 0 | 68; 49; 50; 70; 45; 55 | 5.1-5.4x | 4 of 6 |
| Factor 8 | before; the first form | 0; 0 | 89; 99 | 5.5; 5.3x | both |
| | the final form, on that host | 0; 0; 0 | 104; 143; 136 | 5.1-5.5x | none |
| Factor 9 | the first form | 0 | 116 | 5.3x | no |
| | the final form, on that host | 75; 154; 447 | 191; 186; infinite | 5.1-5.2x | none |
| Factor 10 | the first form | 2,991 | infinite | 4.5x | no |
| The same with two shards | the first form | 0; 0 | 139; 149 | 2.2; 2.4x | none |

A run at factor 7 has 252,000 decisions. The final build still had the rule of the last section. One more round is left out, in which the host withheld a tenth of the CPUs: 7 and 8% were late at factor 7, with either admission.
Why context ages were longer in the later runs was not traced; those builds had other changes too.

**Polls follow the load, and no longer the pacing interval.** At factor 1 they had raised the median read from 0.52 to 0.92 ms, and saved no CPU time. They now start at a load of 0.5.
Two runs then had a median of 0.48 and 0.52 ms, on 1.92 and 1.89 cores. Release 0.4.0 had 0.59.

## The chain

One wake-up both reads the sockets and starts a due flush, but the flush ran first. A frame from that poll then waited for the next flush. Frames and decisions now go first.
With the order switched every 4 s at factor 6, a commit took 8.0 ms instead of 8.8, and the follower's part 5.6 instead of 6.3.

By calculation, two transits, a sync and the loops' passes take 9.5 of a commit's 14 ms on separate machines. The rest is the wait for a follower's flush, which only more frames would shorten.

## Packets

A mean two-core node sent and received 8,500 packets a second: 4,900 with clients' data, 1,600 with peers' data, and 1,900 bare TCP acknowledgments. On eight cores, it was 41,000, of which 16,600 were answers to 10,700 frames of requests.

| option | result |
| --- | --- |
| **An early answer waits up to 8 ms for others to its client** | With 40 clients at factor 6, three nodes and their clients sent 32,800 to 34,400 segments a second, against at least 37,300 to 40,500, in three runs that alternated it. It was not run on eight-core machines. On two cores, a connection has 25 decisions a second, and under 1% of the frames were saved. |
| **`TCP_QUICKACK` off after each send** | In a loopback model, a client's bare acknowledgments fell from 0.54 to 0.39 an answer. A node's stayed at 0.28: Linux acknowledges every second unanswered segment when it is read. |
| One peer frame for all shards | Not built. It would save at most 4,700 of the 41,000, and add two passes between threads to each frame. |

## A served entry that one follower lacks

Since [the shorter chain](decision-chain.md), a leader serves a commit once it has sent the entry to both followers. If it then failed and one of the frames was lost, a session had no replica until the election.

| option | result |
| --- | --- |
| Wait until a follower knows of the commit | Two more flushes and transits for each decision. |
| Wait for both followers' replies | The slower follower would set the tail. |
| Take the session's offset as evidence of the commit | A client's wrong offset could commit an entry. |
| **The follower that has the entry forwards it** | Chosen. It costs nothing while the leader sends. |

Forwarded entries have the effect of a delayed append, so Raft's argument covers them. They make no watermark claim. A follower can now be ahead of an append that is still under way, which had counted as a divergent log.

## What stands in the way

- **Steal time.** At 1.15 times the nominal load, twelve machines had no late decision in several 10 s intervals with under 0.12 core of steal time, and 1 to 20% in most with over 0.2.
- **Where steal time is high, the compiler and young collections still go with slow writes,** by the same regression on the last run. They probably wait their second there and get their share back; that was not counted.
- **Each packet costs the tunnel about 60 µs,** and the tunnel takes more than the loop. A decision's three keys need six packets, and a connection is too quiet for them to share frames.
- **The loop's cost is spread over cold code:** reads take a third, sockets and TLS 29%, and replication a fifth. No method has 3%.

**Tests.** `BackgroundThreadsTest`, `LoopLoadTest`, `NodeLoopOrderTest`, `ResponseBatchTest` and `FollowersCommitTest`, with `scripts/mutate followers-commit`.
