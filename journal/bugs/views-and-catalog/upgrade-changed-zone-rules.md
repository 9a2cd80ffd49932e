# An upgrade changed the time zone rules and names

**Found by** an independent tester (a model), before the release. During and after a node-by-node upgrade from 0.3.0, replicas gave different hours for `America/Vancouver` at one offset.
A view with a `SystemV/` zone kept an upgraded node unready.

**Cause.** An [attempted fix](jdk-zone-rules-split-replicas.md) replaced the JDK's rules with a library's at every feature level. Nothing rebuilt the stored rows, and the library lacks 13 of the JDK's names.

**Fix.** Expressions use the JDK's rules again. A switch at `finalize-upgrade` would still leave each replica's base with other values.

**Cost.** Before `finalize-upgrade`, all nodes need one JDK, as in 0.3.0. [The catalog](jdk-zone-rules-split-replicas.md) then has a copy of its rules.

**Test.** `TimeZoneRulesTest#everyZoneHasTheOffsetsOfTheJdk`.
