# Changed checks since 0.4.0

A fault test's limits, timing, workload and seed must not get weaker. A review (a model) that wrote none of the changes read the removed and changed lines of the tests, checkers,
drills and mutations, and of docs/guarantees.md, from e978e554 to d00a674b. A verdict without figures comes from reading. The mutations were compared, not run.

## Weaker, because the behavior got worse

**Staleness bounds in large clusters** (83a8f6cf). `ClockEvidenceTest#decisionOfThreeKeysNeedsFewFrames` required every bound to be under 120 ms. At 48 and 100 nodes it now allows 500 ms,
with a median under 100 ms and fewer frames (3.3 before). The old limit fails:

| Nodes | Bounds of 120 ms or more, of 1,502 | Median | Maximum | Frames per decision |
| --- | --- | --- | --- | --- |
| 3 | 0 | 16 ms | 42 ms | 2.00 |
| 48 | 114 | 44 ms | 337 ms | 2.67 |
| 100 | 141 | 58 ms | 358 ms | 2.92 |

The client accepts a looser bound to save clock requests. docs/guarantees.md says so, and the 2 s budget is unchanged.

**Flush intervals under load** (10a53488). `FlushPacerTest` no longer limits a loaded three-node cluster to 5 ms between flushes. A busy loop now waits up to 32 ms, or 10 ms for a decision ([pacing](../docs/pacing.md)).

**Leadership after a restart.** docs/guarantees.md adds that a returning node leads only once it is warm, and that a slow leader hands over only to a node with spare capacity.

## Weaker, and restored in d64a4937

| Test | What was lost |
| --- | --- |
| `RandomRekeyTest` | Random faults ran only against the handover, but a rekey at feature level 4 still ends with a hold. All three cases run at both levels again. The hold passes seeds 3 to 17. |
| `RekeyTest` | That a paused rekey starts no hold. |
| `ArchitectureTest` | It read only source text, which lacks the dependencies of inferred types. It now reads class files too. |
| `RecentIdsTest` | `idleLimitDoesNotEvictLaterRecords`. |

## As strict

| Check | Why |
| --- | --- |
| `FeatureGroupsTest` | The old wait no longer stalls the inactive group in time, so its precondition fails. Recovery is faster: the active group serves 201 ms after the restart (302 ms in 0.4.0), the inactive one after 303 ms (601 ms). |
| `BackupRepairTest` | Without the added stall, 20 seeds restore correctly but none reaches a replacement under another key. The assertions are unchanged. |
| `OnlineBackupTest` | It waits for the first upload after a split's switch, for at most the documented 2 s. |
| `FeatureChecker` | It requires the new mark on a windowless `last` with no value. The mark is optional only if the other feature's expired event set a null. Values are compared as before. |
| `PartitionScanTest`, `RekeyIntegrationTest`, `RekeyTest` | An imported event's training row omits live events accepted later, as CHANGELOG.md says. The oracles are exact. The integration test checks all rows with `--order event_time`, and 2,200 in the default order. |
| `RekeyLimitsTest` | Three expected failures became passing tests of the handover. At feature level 4 those limits remain, without a test of their own. |
| `DecisionOverloadTest` | An expected failure became `ReadAdmissionTest#overloadCostsOnlyTheExcessAndLosesNoPayment`, which needs 85% of the capacity in time, instead of 25%. It runs in the simulator, not on the server's loop. |
| The bench's checker | It expects other counts only with the new `--replayed-percent`. |
| `Scenario`, `CpuQuota`, the drills | They only add faults, costs or options. |
| Cases of 0.3.0 nodes beside newer ones, and their mutations | Such clusters are unsupported. `ThirdLevelData` and the archives of `DataCompatibilityTest` still test data from feature level 3. |

`ClientHistory`, `NodeLoopOrderTest`, `StallingNodesTest`, `StalledPartitionTest` and the workloads have no changed line. `HedgeBudgetTest` was renamed to `AttemptBudgetTest`.

The simulator's check that a split partition takes only its own keys exempts a rekey's release marker, which has no key. Four of 2,500 seeds failed only on that record. A second review (a model) found that no other record matches.

## After e7393914

Another review (a model) that wrote none of the changes read the diffs of the tests, checkers, drills, workloads and mutations. It ran the 38 mutations whose definition changed, and each was detected.
The only removed one, `session-read-flushes`, went with its code; its successor `session-read-polls` is detected. The README's known issues and the `@ExpectedToFail` tests match.

### Weaker, and restored

| Check | What was lost, and what it requires now |
| --- | --- |
| `IdleReplicaTest` | A median allowed 7 of 15 samples to visit every replica. It allows 5, the count at e7393914 too. |
| `OverloadedLeaderTest` | The peers' load after the recovery had fallen from 0.6 to 0.1. Both run. |
| `RetransmissionRateTest` | Detection and recovery had 10 samples each. They have 5 again. |
| `KeyChanges` | One damaged page postponed the whole search for an erased key by up to 180 s. A copy in a readable file fails at once again. |
| `LookupIntegrationTest` | The refused `apply` must have a nonzero exit code. |
| `TopicIntegrationTest` | "Not `FRESH`" also accepted a response with no result. The row must be `STALE` or `REFUSED`. |

### Weaker, and kept

| Check | Why |
| --- | --- |
| `OverloadedLeaderTest` | Busy peers return 20 leaderships within 13 s, not 5, since they do so in doubling steps. docs/guarantees.md says so. |
| `DecisionLatencyTest` | The limits rose from 22 and 30 ms to 25 and 33 when replies began to share frames. The median is 23.1 ms and p99 30.1. It still detects two syncs in turn (`decision-syncs-overlap`). |
| The bench's oracle | It skips a feature that reads a lookup while the answer marks it incomplete, so it cannot detect a false mark. Only `lookups.yaml` has such features. `incomplete_answer_count` now counts the marked answers. |
| The `decision-overload` drill | It is new. Its generator grew from four clients to six, with more CPUs and heap, after [goodput of 0.65 and 0.79](client-overload.md#on-real-nodes). Its limits are unchanged. |
| `far-clock-is-not-awaited` | This new mutation survived `RegionsTest`. Its rule [gained nothing](regions.md#a-rule-without-a-gain), and was removed too. |

### As strict

| Check | Why |
| --- | --- |
| `--decision-timeout` | Timely still means `FRESH` within the deadline from the due time. That includes a `latest` read in place of a position, and an unacknowledged write, so compare runs with `timely_fallback_count` and `timely_unacknowledged_count`. |
| `BackupRepairTest` | The assertions are unchanged, on three seeds. The former tuning could seal before the assertion that no segment exists. |
| `DecisionOrderTest` | An overtaken position takes the later answer, so its exact count is 1, not 2. That answer has its payment. |
| `FlushPacerTest`, `JvmThreadsTest`, `NodeConfigFileTest`, `RowLocatorTest`, `ColdReplicaTest`, `TokenFileTest` | They follow intended changes: staggered flushes, the collector's priority, shard counts, locators of small bases, sampling by block, and dots in names. |
| `LargeCatalogTest`, `LargeAnswerBudgetTest`, `DecisionAdmissionTest` | The limits are unchanged. The last allows 3 s to recover, not 5. |
| Six removed `@ExpectedToFail` marks | Three of `ExportCursorIntegrationTest` and that of `ManyViewsTest` keep their assertions. The other two are restored above. |
| `ArchitectureTest` | It ignores class names in string literals, and checks two more modules. |
| `node-faults`, `zone-faults` | Their load lasts 300 s, not 240. Their limits are unchanged. |
| `summarize.py` | A replay ends when each node first finishes it, so a later crash's repair does not count. |

## After 8f7b1f75

A third review (a model) that wrote none of the changes read the changed lines of 84 files of tests, checkers and workloads, and the 60 changed mutations. No mutation was removed.
It ran all of those, and the mutations of a backfill's lookup and admission. All were detected but `cut-link-defers-preferred-leader`, which survived at 8f7b1f75 too. A new case of `CutLeaderLinkTest` detects it.

### Weaker, and restored

`SharedReplayTest#damagedBaseIsNotCopied` had stopped its peers from copying unfinished bases. It runs both ways again, and both fail without the damage.
With such copies the old limit of 12,000 folded events fails, at 6,476, since a peer rightly folds only the rest. That case requires over 6,000, and equal answers.

### Weaker, and kept

| Check | Why |
| --- | --- |
| `OverloadedLeaderTest` | Steps of 2 s are now checked after a restart, not a pause. A paused node fails the old limit of two leaderships in its first second: it gets all 20, which a new test requires. |
| The bench's `AdminClient` | It repeats a deferred promotion or drop for 15 minutes, not 60 s, because a starved node on 100 machines took longer. So a run or drill no longer fails for that delay alone. |
| `ClientHistory`, the bench's checker | With `fallback: session` and an unacknowledged write, a fallback is checked as a `session` read. A third of the simulator's decisions with `write` use that option. The default's checks are unchanged. |

### As strict

| Check | Why |
| --- | --- |
| `RecentIdMemoryTest`, `RekeyTest` | A sorted backfill needs no worker, so both first seal a later event. Both assert that the stall held the row. No other test stalls a backfill's worker. |
| `rekey-checks-at-append`, `heartbeats-before-follower-append` | Both survived their tests at 8f7b1f75. New tests detect them. |
| `ReferenceCompilerTest` | A copy without its failure field now gets one, so that refusal is gone. `ReferenceTest` requires the mark. |
| `ExportCursorIntegrationTest` | The expected failure passes. A narrower one, beyond 4,096 missing copies, replaces it. |
| `JvmThreadsTest`, `AcknowledgmentBatchTest` | Their assertions are in `BackgroundThreadsTest` and `ResponseBatchTest`. |
