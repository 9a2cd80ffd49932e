# Replicas with different JDKs gave different times

**Found by** a review, and reproduced by an independent tester (a model). One node's JDK had older time zone rules. Its `date_part` differed by an hour, in `FRESH` answers at one offset.

**Cause.** Expressions used the JDK's rules, which change with each of its updates. After an update, a base file also kept the values of the former rules.

**Failed attempt.** The rules of ThreeTen-Backport, as part of the release. It was undone, since it [broke upgrades](upgrade-changed-zone-rules.md) of clusters that had one JDK.

**Fix.** From feature level 4, the metadata leader copies its JDK's rules into the catalog, once a view uses a zone. The copy applies to the groups from the next id on, so a group's rules never change.
The leader then [replaces](../../regrouping.md) each earlier group that uses a zone, while that one keeps serving. It does the same when its JDK has a later IANA release than the catalog, and never goes back to an earlier one.
Derived features use the newest copy, and retention [those of all groups](retention-uses-new-zone-rules.md). A cluster with one JDK gets the values that it had.

| option | why not |
| --- | --- |
| Ship the rules with the release. | They lag the JDK's, and every change of a zone would need a release. |
| Record only the version, and refuse on a node with another. | Each update of the JDK would be an outage. |
| A copy in each view's definition. | 1,024 versions would have 2,048 copies. |
| Keep a version's rules for ever. | After a country changes its offset, an update of the JDK would no longer correct the hours. |

**Cost.** 35 KB in the metadata, and twice that during a replacement. The copy takes the metadata leader about 100 ms, once. One replay of each group with a zone after `finalize-upgrade`, and after each JDK update that has new rules.
Until a group's first replacement, it still uses each node's JDK. A literal zone is now checked only by `apply`, since a node with an older JDK must compile it too.

`freshpipe test` has no cluster, so it uses its own JDK's rules, as a new cluster on that JDK would.

**Tests.** `TimeZoneRulesTest`, `CatalogTimeZonesTest` and `EvaluationRulesUpgradeTest`; `scripts/mutate evaluation-rules`.
