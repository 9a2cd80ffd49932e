# Replicas with different JDKs gave different times

**Found by** a review, and reproduced by an independent tester (a model). One node's JDK had older time zone rules. Its `date_part` differed by an hour, in `FRESH` answers at one offset.

**Cause.** Expressions used the JDK's rules, which change with each of its updates.

**Fix.** They use those of ThreeTen-Backport, a library in the release. Its version 1.7.5 has the rules 2026e.

**Cost.** 0.5 MB, and new rules need a release. Offsets before 1970 can differ from the JDK's, and the `SystemV/` names, which IANA has removed, are unknown.
While two releases with different rules run together, their replicas can still differ for the changed zones.

**Test.** `TimeZoneRulesTest`.
