# The restore epoch

**Problem.** After all nodes were restored from a cold copy, an open session was refused until new writes reached its
offset, and was then served other events under the same offsets. Open clients also kept their routing table, since its
version was higher than the restored one. A node cannot detect a restore by itself.

| option | verdict |
| --- | --- |
| A command to the running cluster | The cluster would serve before the command commits. Nothing would keep out a node with the newer disk, whose log has other entries under the same terms. |
| An epoch as a new field of routing tables, answers and frames | Each comparison of versions would need it too, and released clients would ignore it. |
| The epoch as the high 32 bits of the metadata version, set offline (chosen) | Versions keep increasing, so every client reloads its table with unchanged code. Each peer frame already has the version. |

The nodes' caches in a backup can differ, and the metadata log has deltas from before the restore. So deltas and snapshots
are ordered by the low bits alone, and a node keeps the higher epoch.

**Why a time.** The first design took a counter. Restoring one backup twice then gives "the backup's epoch plus 1" twice,
and the sessions from between the two are not told. The stopped nodes cannot agree on a random value either. A minute that
the operator passes to every node is ordered, and a time from an old shell history is refused.

**Why one refusal.** Resetting a session silently would let its reads move backward unnoticed. Refusing it for good would
need each scorer to be restarted. It is refused once, with its own cause.

**Not done.** A producer without a session is not told; `restored_at` in the status is all it has.
