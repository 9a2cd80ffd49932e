# Maintainer review

A read of the code and the manual after the first complete version: structure, unsafe defaults, and assumptions about
other software. It covered `core.log`, `core.node`, `core.partition`, the row store, the disk layer, the client listener,
Kafka's produce path and Parquet input. The control plane, the expression compiler, history's internals, `bench` and the
dashboard had only the searches for duplicates, unused methods and long methods.

## Bugs fixed

| problem | cause | fix | test |
| --- | --- | --- | --- |
| A node at its row memory limit refused writes forever. | Rows expired by the log's time, which stops when writes do. | While row memory is above 85%, the sweep uses cluster time. | `OverloadTest`; without the fix, the write is still `UNKNOWN` after 200 s. |
| The same, if the heap share was the limit. | `RowIndex` never shrank. | The sweep shrinks each shard that it leaves. | `RowIndexTest` |
| A client that read no responses was still served, until its connection was closed at 32 MiB. | Netty's `ByteToMessageDecoder` requests another read whenever `decode` has no output, even with auto-read off. `FrameHandler` never has any. | It overrides `channelReadComplete`. | `ClientListenerTest`; fails without the fix. |
| Outside systemd, every local user could read the stored events. | Directories took the umask. | New ones have mode 0700. Existing ones are unchanged. | `DiskFileStoreTest` |
| A Parquet `FLOAT` of 16777217 entered a `long` field as 16777216. | It was held to a double's limit of 2^53. | From 2^24 the row is rejected. | `RowSourcesTest` |
| The unknown-field metrics missed the first events of a stream, and counted a field that had just been added. | They used the catalog of the node's own client, which refreshes only after such an event. | They use the node's catalog. | `MonitoringIntegrationTest`, which failed when its producer picked a node that had served no write. |
| Recovery could count WAL pages as durable that a failed fsync had left only in the page cache. | Linux does not write such pages again, and the next fsync succeeds. The writer evicted them on failure, unless it was killed first. | Recovery evicts each file between its sync and its read. | None: it needs a failing block device. |

Using cluster time for every sweep would be simpler, but `evaluated_at` is never before the eviction time. If most clocks
jumped ahead, idle partitions would then lose their windows too. Under memory pressure that risk is the smaller one. A
pass still takes ten minutes, so recovery is gradual.

## Structure

| class | lines before | after | moved to |
| --- | --- | --- | --- |
| `RaftGroup` | 707 | 640 | `ElectionTimer`, `LeadershipTransfer`, and methods of `RestartRule`, `Leadership` and `Reconfiguration` |
| `Node` | 599 | 452 | `NodeMonitor`, `CyclePacer`, `FoundingStorage` |
| `PartitionLog` | 502 | 387 | `RecentIdsMaintainer`, `BaseStateCodec` |

Simulator seeds 1 to 100 checked 125,069 acknowledgments and 46,724 answers both before and after the split. The six
mutations that were rerun afterwards were all detected. Three unused methods were removed, and four copies of the
`--data-dir` option became one. Of the 60 longest repeated runs of code, nearly all are option declarations, field lists
and overridden signatures.

## Left as it is

- **`RaftGroup` is still the largest class.** Voting, following and leading all change the term and the role. Separate
  classes would each need most of its state, and `clearRole` would stop being the one place where a role ends.
- **A client's first answer from a node that was suspended can have too low a bound.** `System.nanoTime` is
  `CLOCK_MONOTONIC`, which stops during a suspension. The error lasts until the replica's next proof, and `latest` reads
  are safe. No cheap fix is complete:

  | option | why not |
  | --- | --- |
  | Distrust proofs from before the first contact. | It is correct, but a new client would get no bound, and so no `STALE` answer, from a partition without a quorum. Every first read would also wait for a quorum round trip. |
  | Compare `evaluated_at` with the client's wall clock. | A wrong client clock would make all reads stale. Bounds now depend on no wall clock. |
  | Read `CLOCK_BOOTTIME` on the node. | It counts a suspension by the operating system, but not a pause that the hypervisor hides. It adds a native call to every clock reading, which was not measured. It is the next step if nodes run on machines that sleep. |

- **Off-by-default switches** are `fault_injection`, the three comparison values of `admission_policy`, index nodes and
  `--tls` for a loopback cluster. Each is off for a stated reason. The other caveats in the manual are assumptions or
  need an explicit command, such as `recover --trust-disk`.

## Assumptions that held

- fsync(2): a new or renamed file's directory is synced too, and fdatasync covers a change of size. A failed sync is
  never retried.
- Kafka's error table: `REQUEST_TIMED_OUT`, `UNKNOWN_TOPIC_OR_PARTITION` and `CORRUPT_MESSAGE` are retriable.
- The client and the nodes both set TLS host name verification explicitly. The Kafka listener has no Netty decoder and the
  HTTP decoder does have output, so neither has the auto-read problem.
