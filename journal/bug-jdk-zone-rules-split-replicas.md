# Replicas with different JDKs give different times

**Open.**

**Found by** a review, and reproduced by an independent tester (a model). One node's JDK had older time zone rules. Its `date_part` differed by an hour, in `FRESH` answers at one offset.

**Cause.** Expressions use the JDK's rules, which change with each of its updates. After an update, a base file also keeps the values of the former rules.

**Failed attempt.** The rules of ThreeTen-Backport, as part of the release. It was undone, since it [broke upgrades](bug-upgrade-changed-zone-rules.md) of clusters that had one JDK.

**Still to try.** Record the rules' version in each view's definition from a new feature level, ship each recorded version, and change it only by a rebuild.

**Test.** `TimeZoneRulesTest#nodesWithDifferentJdksAgree`, an expected failure.
