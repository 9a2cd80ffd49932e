# The Python client repeats overtaken decisions

**Found by** an independent tester (a model), in the fix of [reads that moved backward](bug-python-reads-moved-backward.md). **Open.**

**Symptom.** 100 tasks of one client sent decisions that also read ten shared, busy keys. 53 of 3,507 were `REFUSED`, at 438 a second. Release 0.3.0 refused none at 1,261 a second, but its answers moved backward.

**Cause.** A decision's reads can take request fields from its event, so an overtaken result cannot take the overtaking one's features. `_read_in_order` repeats the whole decision, which can be overtaken again.

**No fix was attempted.** The earlier wrong answer was worse, so its fix stays. Two ways are left: a node marks the results that used no field of the event, or the client holds a result until earlier calls for its key have ended.

**Test.** `test_overtaken_decision_is_not_repeated`, an expected failure.
