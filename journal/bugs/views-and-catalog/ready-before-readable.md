# A version was READY before it could be read

Found by an independent tester (a model).

## How it showed

After the promotion of a version with 400 derived features, all reads of the view were refused for seconds. A version whose reused
group had been unloaded during a paused replay became `READY`, and all nodes were then unready together.

## Cause

Nodes reported only a version's own group. A version without one was `READY` in its `apply`.

## Fix

`VersionReports` reports a version as served only where all of its groups are, and its derived features are compiled. A version
that replays nothing but has derived features starts as `REPLAYING`. Callers may promote it at once, so its `apply` waits up to
5 s for `READY`. It waits only for replicas that serve, so an outage does not block a change of a threshold. A starting node is
ready only once it has compiled.

## Cost

That `apply` takes longer. Nodes of level 1 never report a version without a group, so it is still `READY` at once until the
upgrade is finalized.

## Tests

`VersionReportsTest` and `LargeCatalogTest`.
