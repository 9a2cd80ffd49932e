# A version that replays nothing waited behind 32 replays

Found by an independent tester (a model).

With 32 long replays running, a version that changed only a `derived` expression stayed `REPLAYING`, and `promote` got 409. Such a
version is `REPLAYING` until the nodes have compiled it, and `ReplayQueue` counted it as a replay.

`ReplayQueue` now counts versions without their own group separately. They keep a limit, since each adds reports for every partition.

Cost: nodes report on up to 64 such versions and replays at once, instead of 32.

Test: `LargeCatalogTest.versionThatReplaysNothingWaitsForNoReplay`.
