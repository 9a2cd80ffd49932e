# One stale view used up the Python client's hedges

**Found by** an independent tester (a model), in the fix of [the client's load](../memory-and-overload/python-overloaded-itself.md). No release had it.

**Symptom.** A quarter of the calls read a view with a silent source, and one node was cut off. 274 of 1,800 reads of a healthy view were refused without a second attempt.

**Cause.** Repeats of stale answers shared the budget for slow nodes. Each stale answer also moved its node to the back, so the client kept returning to the cut-off node.

**Fix.** Each set of views has its own budget for repeats, and one that finds a fresh answer costs nothing. The order of the nodes changes only after all were asked.

**Test.** `test_stale_view_leaves_another_view_its_repeats`.
