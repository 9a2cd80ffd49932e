# A rekey's copy follows a later live event

**Found by** an independent tester (a model). **Fixed.**

Producers wrote an added key from the `apply` on, and the [copies](../../rekeying.md) of earlier events arrived later, mostly as backfill rows.

| under the added key | cause |
| --- | --- |
| `last` had an earlier event whose clock was fast. | The copy lacked the order cap of its original. |
| `last` had the earlier of two events with equal times. | Ties follow offsets. |
| A resend with other values or another time counted instead of its event. | It was the key's first stored copy. |
| A backfill row beat a live event with its time. | That event's copy was a backfill row too. |

## Fix

Producers omit the key until the copies have caught up. Leaders then hold the stream's writes for the last ones.
A live event's copy is live, in an entry whose records have an earlier source time. Release 0.2.0's format already had that lag, and it gives the copy its order cap and resend window.

| option | why not |
| --- | --- |
| Producers write the key at once, and a copy loses ties by a third rank. | A conflicting resend still arrives first. Only its first key's leader knows that it is one. |
| A client writes the key after the first key's acknowledgment. | It doubles the latency for the whole rekey, and each key's order needs a queue across partitions. |
| Leaders stage the key's records, and append them again after the copies. | No stall, but a new kind of record, and a marker in the log that survives leader changes. |
| Leaders hold only the added key's records. | That hold cannot time out, since clients would have to withdraw records. |

## Found on the way

- A client added a pending event's record only when it formed the next batch, so a later event could overtake it. It now adds them in submission order when the table changes.
  A topic's reader had the same defect in its queues.
- Capped values from two first keys arrive in any order. Their section now sorts them, and under an added key it keeps a displaced live rank before it has any value.
  The first tests passed without that rank, because a row with few updates stores them unfolded.
- An independent tester (a model) lost 147 of 60,000 events by an erasure between the scans of two keys. The scan now returns a record whose erasure has no batch yet, and the copy's leader erases it.

## Cost

Three nodes on six CPUs, 60 partitions, 9,000 events and 1,800 decisions with `write` a second, and 400,000 events of history. Each run has about 54,000 decisions. The host was noisy.
No run refused a write, or had a violation.

| build | runs | hold, ms | slowest acknowledgment, ms | decisions not fresh | rekey, s |
| --- | --- | --- | --- | --- | --- |
| 73fdad9d | 6 | none | 144-306 | 1-279 | 10-11 |
| continuous passes | 3 | 181, 346, 589 | 231-698 | 213-1,102 | 10-15 |
| a pass each second | 3 | 218, 277, 310 | 285-459 | 362-659 | 10-13 |

Passes are paced because continuous ones send a small write from each node to each partition many times a second. These runs do not show that gain beyond the noise.
With the generator on the nodes' three CPUs and half of that load, holds took 398 to 661 ms, and 6 to 36% of the decisions were late during the run. Another load disturbed some of those runs,
and 73fdad9d was not measured there. With a node killed in the hold, it took 868 ms, and the new key had all 536,836 events. No run had more than three nodes.
