# One replica seals and merges

**Problem.** All three replicas sorted and encoded the same records, and later merged the same segments. Seals took 10.4% of the nodes' CPU time at load factor 4, and 3.7% on two-core machines with TLS and replays.
[Merges cost as much again](sealing-cost.md), once a partition has 64 segments.

## Who checks the encoder

Three independent encoders confined a flipped bit to one replica. A file's checksum does not, since it is computed afterwards, and the log is compacted once the file exists.

| option | encodings; decodings | result |
| --- | --- | --- |
| Copy with the checksum only | 1; 0 | One node's fault can destroy all three copies of an acknowledged record. |
| Each follower decodes its copy, and compares it with its log | 1; 2 | For a merge, it must decode its inputs too, which saves little. |
| **The leader decodes its file. Each replica hashes its own log** | 1; 1 | Chosen. |

The digest is a sum of the records' hashes, so it ignores their order, and a merge's digest is the sum of its inputs'. It stays in memory: the segment format is unchanged, and after a restart a replica does its next merge itself.
Filters and block indexes are not compared. A wrong bit there can hide a late duplicate until the next merge, as it already could while that replica led.

## No rule for erasure, retention or splits

Each of them removes or changes records, so the file's digest differs from the log's. The leader then offers only the offsets, and each follower encodes them itself.
A copy also needs the follower's own erasure id and partition count in its summary. So a copy is always the file that the follower would have written.

## Waiting

| case | a follower |
| --- | --- |
| No offer | Seals at 1.5 times the size, or after about 105 s. It merges after 10 minutes. |
| An offer that starts at another offset, as after an election | Encodes the records up to the offer's end, so the next one fits. |
| A copy that fails, or takes 2 s | The same. |
| Unsealed entries take a third of their heap share | Waits until they take half, since its leaders seal early too. |
| An erasure, or a peer's request | Seals at once, as before. |
| Under 4,096 records | Seals by its own limits. A connection and a TLS handshake would cost more. |

A copy is abandoned, not cancelled. A cancelled task can have published its file, which nothing would delete, and which could keep an erased key.

## Result

`SealBenchmark` gives these ns a record, in its second and third rounds, without a network:

| | alone | leader | follower | three replicas: before | after |
| --- | --- | --- | --- | --- | --- |
| seal | 914; 925 | 1,246; 1,239 | 159; 159 | 2,760 | 1,560 |
| merges and scrubbing | 1,042; 1,185 | 1,362; 1,428 | 116; 151 | 3,340 | 1,660 |

So seals cost 43% less, and merges 50%. The leader's check is a fifth of what remains. Each record crosses the network four more times, at 28 bytes, beside twice at 92 bytes in the log.

On three nodes at load factor 4, with one profile each:

| build | seals, in ns an event | the same at equal speed of the folds | share of the nodes' CPU time |
| --- | --- | --- | --- |
| 0.4.0 | 8,333 | 8,333 | 10.4% |
| followers seal at once under memory pressure | 6,779 | 7,820 | 10.8% |
| they wait until half of the heap share (kept) | 4,398 | 5,170 | 7.3% |

**The first version gained almost nothing.** We took memory pressure for an exception. With a heap of 2.4 GiB, unsealed entries pass a third of their share at load factor 1.5, and from there most seals are early ones.
The shares are of a total that other changes reduced by a quarter. Runs of 2 minutes include no merge.
