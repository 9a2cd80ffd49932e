# One history id

**Problem.** A restore rewinds terms, offsets and metadata versions, which are then reused. Four mechanisms inferred that: the
[restore epoch](restore-epoch.md) in tokens, [version gaps and source time gaps](bugs/backup-and-restore/unmarked-restore-moves-session-backward.md), and marker files.
Two needed wall clocks, and each had exceptions. An independent tester (a model) still found a [discarded catalog](bugs/clients-and-sessions/client-keeps-discarded-catalog.md),
sessions that moved backward, and [a loss through an empty node](bugs/disks-and-recovery/empty-node-admits-refused-node.md).

**Decision.** Record the fact. A backup is cold, so everything that a restore discards follows a full stop.

1. A process is *open* once it has added a history id, or has had a frame from an open replica node with the same id. After a full stop none is, so
   the metadata leader adds an id before anything else. A rolling restart adds none.
2. Each partition's leader commits a `LogStart` for the id, and takes writes once the metadata has recorded it. A log that lacks the recorded
   start serves nothing. Its next start counts as a loss, which invalidates all earlier ids and reloads that partition's index copies. So does `recover`.
3. A client accepts only answers with its table's id. It discards a session's offsets if a table that a leader has confirmed lacks the session's id.
4. A node that is not open fetches metadata only from the metadata group or an open peer. The ids are inside the metadata, so no node can relay one without the other.

The earlier proof that no bounded token is exact assumed that unaffected sessions must continue. Refusing all of them once needs only one id.

| option | verdict |
| --- | --- |
| A random id for each term, or a hash chain | Exact even for copies of running nodes, but a token needs one for each partition. |
| A new id whenever a restarted node leads the metadata group | Every rolling restart would pause all writes. |
| The history id itself as the log's start | A restored leader that fetched slightly old metadata would append the same id again, and match the record. Hence a random start id. |
| A restored partition waits for `recover` | The operator could put the right disks back. But a whole restored cluster starts by itself, and the two should behave alike. |
| Invalidate sessions after any unclean stop | It would cover unmarked copies of running nodes, but every power loss would report lost events that are not lost. |
| Drop the restore epoch | Until the first leader, a node that missed the restore looks like one that is ahead. Only the operator knows, so the epoch stays as a fence between nodes. |
| A client follows another history after 3 s without a leader of its own | The former rule. It wrote to a rehearsal while the original was down. Now most nodes of the other history must answer at the client's own addresses. |

**Costs.** After a full stop, writes need a metadata leader; reads do not. A restore to mostly new addresses needs new Java clients.
Source time gaps also noticed that all three replicas had lost their tails with no full stop in between, as with unmarked copies of running nodes.
That is outside the fault model, and now needs `restore`.

**Wrong guesses.** Rule 4 first allowed any peer with the same id. `PartialRestoreTest` failed, because its copies have no restart after them.
An earlier attempt's tests had failed with "one leader in a term". The simulator's observer must forget the terms of every restored group, as `RestoreFixture` makes it do.

Rule 2 assumes that a group's replicas are restored together. [Start ids](bugs/backup-and-restore/restored-majority-moves-session-backward.md) cover a restored majority.

**Released data.** Each stored version gap is read as a history id, so a node that was refused for one stays refused. Marker files are ignored.

**A restore onto empty nodes** can start with a list of one new id. Its metadata version must exceed those in the logs' starts, if it keeps any.

**Tests.** `UnmarkedRestoreTest`, `MissedRestoreTest`, `RandomRestoreTest`, `PartialRestoreTest`, `DiscardedHistoryTest`, `ClusterCopyTest`; `scripts/mutate history-id`.
