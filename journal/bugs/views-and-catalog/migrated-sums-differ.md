# Replicas differed in the last digits after the upgrade from 0.2.0

**Found by** an independent tester (a model). One replica had a base and the others folded their history, and their `stddev` differed at one offset.

**Cause.** Sums of doubles were [rounded by how they had been folded](../../reproducible-sums.md), and the migration copied such rows.

**Fix.** The migration refolds each key that has records for a `sum`, `avg` or `stddev` of doubles. If those rows exceed its heap limit, the group is rebuilt from history, as for any other refold.

A base that 0.3.0 has migrated has no trace of its origin. So from feature level 4, the metadata leader replaces every earlier group with such a feature, which [exact sums](sum-drops-small-terms.md) need anyway.

**Cost.** The first start after 0.2.0 reads such a group's history twice, and serves it only afterwards. This was not measured.

**Tests.** `BaseMigrationTest#refoldsEveryRowWithASumOfDoubles` and `EvaluationRulesUpgradeTest`.
