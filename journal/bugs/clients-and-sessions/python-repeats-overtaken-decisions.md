# The Python client repeated overtaken decisions

**Found by** an independent tester (a model), in the fix of [reads that moved backward](python-reads-moved-backward.md).

**Symptom.** 100 tasks of one client sent decisions that also read ten shared, busy keys. 53 of 3,507 were `REFUSED`, at 438 a second. Release 0.3.0 refused none at 1,261 a second, but its answers moved backward.

**Cause.** A decision's reads can take request fields from its event, so an overtaken result could not take the overtaking one's features. The whole decision was repeated, and could be overtaken again.

**Fix.** A result says whether its view `has_request_fields`. If not, it takes an equal read's features, in the Java client too. Results are also [delivered in order](position-below-concurrent-result.md), and a repeat keeps the positions that are still valid.
On a busy machine, the refusals of such a load fell from 135 of 1,413 to none of 3,699. With request fields, they fell from 117 of 1,403 to 1 of 845, at the same rate of about 220 a second.

**Failed attempt.** Repeating only the overtaken reads refused a third of those with request fields, since the kept results were overtaken meanwhile.

**Cost.** One property in each result of a decision. Nodes of 0.3.0 lack it, so their results are repeated.

**Test.** `test_overtaken_decision_is_not_repeated`.
