# An unreadable metadata cache lost the restore epoch

**Found by** an independent tester (a model), on separate processes.

**Symptom.** Root ran `restore` with umask 027. The nodes started as never restored, and a session moved backward as `FRESH`.

**Cause.** The cache was the only file with the new epoch, and any error in reading it counted as damage. The nodes then took the metadata
from the log, which is from before the restore.

**Fix.** An inaccessible cache stops the start, and the error names the remedy. For a damaged one, the epoch comes from the name of the
`VersionMarker`. A zeroed cache, which passed its checksum and stopped the start, now counts as damage.

**Cost.** A node with wrong permissions no longer starts.

**Tests.** `UnreadableMetadataCacheTest` and `ForeignDataSimulationTest#restoreEpochSurvivesDamageToEveryCache`.
