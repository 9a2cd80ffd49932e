# Rounds of appends

[One pacing interval](pacing-interval.md) has replaced these constants.

**Problem.** [Appending every 15 ms](urgent-flushes.md) raised the median acknowledgment from 13 to 23 ms, although the mean wait for an append rose by only 5.
A partition has one batch in flight. The client sent it right after the previous acknowledgment, so it waited at the leader for most of an interval, and
the records behind it waited for the append after that. The three leaders of an event also appended at unrelated times.

**Design.** From 18,000 records a second, a node appends at each multiple of 12 ms of cluster time; from 14,000, of 6 ms. A flush 3 ms later syncs and answers
all leaders' entries. A third flush renews the watermarks, and does not sync if its batch has only commit indexes.

An acknowledgment has the time from its write's arrival to the next round. Added to the send time, that includes the transit, so the client needs no clock of the node.
It sends the next frame 1.5 ms earlier. It ignores rounds that are 100 ms old, after a full window, and above 12 nodes, where they would exceed 1,000 frames a second.

| rejected, by calculation | why |
| --- | --- |
| Append in every flush | 10,000 entries a second on a node, instead of 5,000. |
| Several batches in flight | More frames, and a new rule for their order after a failure. |

## Measurements

46cdbb09 and a2bc629b ran alternately on an idle 32-core machine, with `kestrel.yaml` and 5x replays. Four clusters ran at once, each on six CPUs;
their generators shared eight. Times are in ms. No run had a violation.

| load | build | ack p50 | age p50 | age p99.9 | read p99 | cores, all nodes | replay |
| --- | --- | --- | --- | --- | --- | --- | --- |
| factor 1 | before | 25; 25; 25 | 22; 22; 23 | infinite; 66; 62 | 50; 4.9; 7.8 | 2.42; 2.52; 2.56 | 5.6; 5.5; 5.6 |
| | rounds | 16; 17; 15 | 19; 19; 18 | 56; 55; 58 | 5.0; 5.8; 4.5 | 2.62; 2.63; 2.52 | 5.4; 5.5; 5.5 |
| `--decide` | before | 18; 17; 18 | 7; 7; 7 | infinite; 63; 49 | 238; 17; 18 | 2.86; 3.01; 2.97 | 5.8; 6.0; 5.4 |
| | rounds | 13; 13; 13 | 7; 7; 6 | 48; 55; 51 | 17; 20; 16 | 3.10; 2.97; 2.87 | 5.4; 5.6; 5.6 |
| factor 5 | before | 37; 30; 35 | 30; 26; 30 | infinite; 79; 149 | 24; 10; 18 | 4.69; 4.68; 4.79 | 5.1; 5.3; 4.9 |
| | rounds | 35; 33; 29 | 30; 28; 25 | 180; 177; 95 | 20; 18; 12 | 4.88; 4.85; 4.76 | 4.5; 4.7; 5.2 |

**We expected fewer frames to save CPU time, but the median rose by 4%.** There are a quarter more flushes and entries. At factor 5, nothing is gained and
replays may be slower. A commit there probably ends too late for the next round; that was not measured. The constants were not tuned.
