# Sharing the write path

All runs had three nodes on one 32-core machine, whose load average was 50 to 100 from other work. Compare figures only
within a table.

## The memory for recent ids

In the `full-id-table` drill, 18 of 60 partitions took no write for 12 s or more. Each node counts its followers' ids too,
so the first leader to see the allowance took it from all three.

Now each partition also has a guaranteed rate. A write that is too large for a tenth of a second of that rate is refused,
so its client halves it, and smaller ones wait in order of arrival. The longest gap fell to 2 or 3 s, in two runs; the drill
samples every 2 s.

Order of arrival was a mistake. A turn may have 100 records, so at 181 records a second one record waited over 2 s behind four busy
producers. The test passed with three of five seeds. The queue is now ordered by virtual finish time, and that record waits for one turn.

The pacing used to give half of the capacity to bursts, so a lasting overload ran at half of the sustainable rate for over a
minute. Bursts now get 15%. That failed two simulator seeds of 12,000, whose tables held about 500 ids, so a burst is at
least 8,192 ids or half of the table.

A restart forgets the pacing's counts, so repeated restarts under overload can still fill the table.

Fair partitions did not give goodput. With a 5 s timeout, each partition took a different subset of the events, and an event
needs all of its keys. So the client refuses a whole event if one partition's backlog would take over half of the timeout.

| `paced-overload`, events/s, one run each | peak | twice that | ten times |
| --- | --- | --- | --- |
| guaranteed rates | 13,200 | 8,284 | 6,868 |
| and whole events refused | 13,182 | 12,475 | 12,431 |

The first test of the guaranteed rate passed without it: its competing batches were large, and left the shared allowance
to the small one. Only mutation testing showed that.

## A fast producer clock

An id stayed until 125 s after its event time, up to 3.3 times as long as the pacing assumed.

| option | assessment |
| --- | --- |
| Charge such ids by their lifetime | It slows that producer threefold, and whoever shares its client. Not built. |
| Evict by source time, and raise the horizon | One such event sends every punctual event to history for minutes. Not built. |
| **Evict by source time, and keep a bit for each future millisecond** | Chosen. Only an event with a marked time needs a lookup. |

After a producer that was 290 s ahead stopped, none of 853 other writes was refused. A dense stream of such events marks
most milliseconds, and then costs lookups instead of refusals.

## Overloaded CPUs

The guess was that full logs would move leaderships. They stayed near 125 of 512 MiB. Logging each transfer showed the rule
for slow links instead: a busy event loop lengthens its own round trips, so 20 leaderships left, and came back 2 s later. A
round trip that the loop's lateness explains now counts only after 5 s.

| `write-overload`, 6 shared CPUs | peak, events/s | twice that | ten times | new terms |
| --- | --- | --- | --- | --- |
| before | 200,525 | 202,175 | 227,100 | 140 |
| after | 177,575 | 174,150 | 175,075 | 0 |
| after, second run | 163,975 | 155,875 | 165,850 | 0 |

Each of the nine producers has at most 64 requests of 500 events in flight, so the rest of its offered load waits in the producer.

A cold cluster that gets its full load at once still changed 19 to 46 terms in its first 20 s, some after timeouts. The drill
records those, and does not check them.

## Late events

A history lookup held back its whole batch, and the partition's next ones.

| option | assessment |
| --- | --- |
| The client sends late events apart | Each late event costs its key two round trips, however fast the lookup. A busy key would fall behind. Not built. |
| **The leader leaves out the late keys after 5 ms** | Chosen. The client resends those apart. A fast lookup costs nothing more. |

## The producer's buffer

A call holds its share of the buffer until its last record is answered, so one stalled partition filled it. Now a partition
that has been silent for 2 s, while others answer, gets no records once half of the buffer is used. A producer that fills
its buffer within those 2 s still blocks.

## CPU time of the id table

Thread CPU time in ns a record, for 60 tables in a steady state, in three alternating runs. The lowest possible is about 50:
two hashes, and two cache misses that overlap with others.

| change | follower, 2 records an entry | leader, 2 records | follower, 64 records |
| --- | --- | --- | --- |
| before | 596-646 | 647-793 | 397-430 |
| followers insert 32 at a time; the field hash is prefetched | 327-410 | 476-567 | 358-436 |
| and an insert reuses an expired slot | 257-306 | 408-501 | 234-353 |

At the nominal rate that is about 0.007 core a node. Rebuilds, which reinsert each id several times, are the suspect for the
rest. Tables for consecutive periods would need none, but a leader would have to search each.

## Pipelined batches

A prototype sent up to 64 batches of a partition at once, without keeping a key's order, so it is an upper bound. These are
simulated acknowledgment times for one producer, in ms.

| cluster | one batch: p50, p99, frames/s | pipelined |
| --- | --- | --- |
| 3 nodes, 1-2 ms a hop | 15.7, 23.6, 962 | 11.1, 14.5, 2,934 |
| 20 nodes, 2-4 ms | 26.4, 39.3, 996 | 26.4, 38.5, 1,001 |
| 20 nodes, 6-12 ms | 56.7, 100.4, 1,135 | 50.6, 66.8, 1,213 |

It was not built. Where the linger exceeds the commit time it gains nothing, and in a small cluster it triples the frames of
nodes that are short of CPU. It is worth building for slow networks.
