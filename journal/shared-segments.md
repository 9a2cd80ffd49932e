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
