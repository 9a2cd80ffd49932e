# `latest` reads without a flush

## Problem

An HTTP read with no token is `latest`. It waited for a proof instant after its arrival: a flush of its node, a flush of the leader,
each with a WAL sync, and the commit of whatever the leader had appended by then. Its p99 was 10.6 ms against 2.5 for a `session`
read, and the [longer flush interval](cost-of-a-flush.md) would have multiplied that.

A proof shows more than such a read needs. It covers every accepted event, and the read needs only those acknowledged or served.

## Options

| option | why not |
| --- | --- |
| A leader lease | It compares clocks, and every other proof rests on causality. |
| Raft's ReadIndex: ask the leader for its commit index | A follower commits and serves an entry a round trip before its leader knows. A read on the other follower would then go backward. |
| Ask one other voter for its last index | Safe, but most reads would wait for an entry in flight, so for a flush and a sync. |
| Flush at once for a `latest` read | 600 decisions a second would undo the longer interval. |
| The client asks all replicas | A second hop, and the local replica could not adopt a peer's commit index. |
| **Ask every voter for its commit index** | Chosen. None of the others was built. |

`CommitPoller` sends its polls and answers in frames of their own, at most once in the pacer's interval for that many frames.
The asking replica adopts a higher commit index of its term, so it normally answers at once. The proof is still requested, and
releases the read if a voter is slow or down. [Watermarks](../docs/development/watermarks.md#latest-reads) lists the conditions, and
`scripts/mutations/latest-reads.toml` removes four of them in turn. The simulator now also requires a `latest` read to reach every offset that
any client was served.

## Figures

`kestrel.yaml` over HTTP with no replay, three nodes on 6 CPUs of an 8-core virtual machine; one run each, in ms:

| | read p50 | read p99 | cores |
| --- | --- | --- | --- |
| f04337c | 6.95 | 26.6 | 4.00 |
| with only the poll added | 3.57 | 19.2 | 4.07 |
| with the longer flush interval and that period's other changes | 1.39 | 6.8 | 2.84 |

The first two runs had 0.2 core of steal time, and the last none. [Later runs](http-and-backfill-input.md#three-alternating-runs) were far worse than
the last. Sending and answering polls takes 0.035 core a node, apart from the wake-ups. Large clusters were not measured.

## A mistake

A released read first needed only the offset. A stalled index that had every record then answered with a bound of 6 s, and the
read was refused, where it used to wait for the stall's end. The bound was true, so no checker objected; an integration test did.
A released read now also needs a proof instant at most 100 ms before its arrival.

## A suspension before a poll

A polled answer had no second clock, since it has every acknowledged event. But its bound also covers events that are accepted and commit later. A review found that, and the
simulator showed a bound of 48 ms without an event that was over 250 ms old. The node now adds the time that it [can have lost](bugs/clocks-and-sources/suspensions-hide-a-sources-age.md), unless the leader has no later entry.

## Polls without a leader

Reports also carry the last index. If a majority has no entry beyond the replica's commits, nothing else can have committed. That releases reads during an election, and beside a dead voter.

In one run of `kestrel.yaml` over HTTP with a leader isolated, 657 decisions were not fresh in the second of the cut. About 610 in each later second were those sent to the isolated node's own gateway.
Reads still wait for the election if the leader's last entry was not yet durable when it sent it.
