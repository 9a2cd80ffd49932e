# `recover` on old disks lost merged history

**Found by** an independent tester (a model).

**Symptom.** After `recover --trust-disk` on old disks, replays never ended, and keys that had been erased since were served again.

**Cause.** The old log's manifest names objects that the discarded history has since merged, rewritten and deleted. Its newer manifest has their records, but nothing read it.
Until the loss was recorded, that manifest also had a valid history id, so a collection could delete it. On three old disks no loss was recorded at all.

## Fix

| step | rule |
| --- | --- |
| `ManifestFence` | Before its first write of a term, a leader lists the manifests. One with this term, or an index from this term's first entry on, shows that the log is old. So does [a later upload](../object-store/old-log-passes-manifest-fence.md). After a later proof of its leadership, it reports a loss, and waits until the manifest's id is invalid. |
| `RelatedManifests` | Another history shares the log up to the last own object whose id is valid in it. It has lost nothing since that object was committed. |
| `ImportTask` | The leader cuts the missing offsets out of that history's objects, joins the partitions of a later split, and uploads the result as usual. |
| `ImportPlanner` | If that history has dropped a stream or shortened its retention, nothing is imported until the operator does the same. A replay that needs such an object, or one with no successor, fails and names it. |
| `ErasureImporter` | Every recorded loss imports `erasures/`, as a restore does. With a store, `recover metadata` counts as one. Reads, writes and commands wait for that. |
| `HistoryDependencies` | `backup delete` refuses the earlier `latest-...` while it has records to import. |

| option | why not |
| --- | --- |
| Name the successors in the manifest | One may continue past the end of the old log, with records at offsets that are now reused. |
| Record a successor for each deleted object | The records could never be deleted, and each would need the same cut. |
| Take any object with the same offsets | After an earlier `recover`, or in a rehearsal, those are other events. |
| Import erasures in the background | Erased keys would be served while the store is absent. |

**On three processes**, with a directory as the store, one run: 20,000 events were evicted, the disks copied, and a card erased, which replaced every object.
After `recover` on two copies, that card had no events, and a replay folded the other 19,000.

**Costs.** One listing for each partition and term. A recovery needs the store before it serves again, and applies the erasures of a rehearsal in the same store.

**Limits.** Erased keys are served until a metadata leader has recorded the loss.

**Tests.** `RecoveredHistoryTest`, `RelatedHistoryTest`, `ImportTaskTest`; `scripts/mutate related-histories`.
