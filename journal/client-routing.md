# Client routing

The client must keep every decision fresh within 50 ms while one node is killed, paused, cut off or slow, and resume
writes soon after an election. It must also send few messages, since a message costs far more than an event.

Only the throughput section has measurements on real sockets. The other alternatives were rejected by reasoning, not
built. Times in virtual milliseconds come from the tests' fake cluster, which has a 1 ms round trip.

## Finding a new leader

A paused leader keeps its connection open, so nothing fails. A request timeout must be longer than a slow fsync, which
is too long for failover. Resending the batch to the other replicas costs up to 256 KiB a try.

Chosen: while a batch is unacknowledged, send `Inspect` to the other replicas every 50 ms, aligned so that all
partitions share frames. A batch never changes once formed, so any attempt's acknowledgment completes it. In the fake
cluster the write is acknowledged within 60 ms of the election.

Two things went wrong:

- The first throughput run stalled for over 90 s. The loopback fake ignored `Inspect`, so a probe stayed unanswered
  until the 15 s request limit closed the connection, and recovery needs a probe's answer. The stall did not recur once
  the fake answered. A node must always answer `Inspect`.
- A batch took its first record even if that record's write had expired. The expired write could then land ahead of the
  caller's resend of an earlier one. Expired records are now dropped before every batch.

## Choosing a replica

A random choice spreads load, but a session then often meets a replica that is behind its offset. Each client instead
ranks the nodes once, at random, and leaves that order only to share a frame or to avoid a penalty. A penalty comes from
a lost hedge, a bound over 150 ms, a failure or silence. `BEHIND` itself carries none, since a forged token can cause it.

A cut-off node still answers `FRESH` for 2 s, with a growing bound. So an answer over 150 ms waits one hedge delay for a
second one, unless the other replicas are known to lag too. For each of five faults (killed, paused, slow, stale,
lagging), all 2,000 three-key decisions in the fake cluster finished within 10 ms, with a bound under 20 ms and fewer
than 60 extra requests in total.

The check on delivery is per key. A check per partition would repeat a read whenever a reply for any other key of that
partition crossed it.

## Unknown fields

Caching "this field is unknown" for any period drops the field for that period after `apply`. So every write with an
unknown field waits for a refresh that began after it. Refreshes are shared and at least 10 ms apart. The cost is up to
200 small requests a second from a client that always sends such a field.

## Throughput

docs/java-client.md has the table. Going from 1 to 100 events a call raised the typed path from 201,000-212,000 to
442,000-816,000 events/s. The guess that the typed path would beat the map at one event a call was wrong: the event loop
is the limit there (about 85% of a core, against 40% for the producer). Each call costs it a task, a timer, a future and
a semaphore release. Those are the next things to amortize.
