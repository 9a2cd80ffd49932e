# The Python client seemed not to ask its third node

**Found by** an independent tester (a model), erratically: with a spent hedge budget, a timeout of 100 ms, and its first two nodes cut off.

**Refuted as a lasting fault.** Without budget, a call asks one node, so that it adds nothing to an overload. The client leaves a node after 250 ms of silence.
In five runs against two silent stub servers, with 1 to 4 callers, the last refusal came within 0.62 s, and there was none with a full budget. The budget refills by a hedge every 10 calls, which explains the variation.

**Test.** `test_leaves_two_silent_nodes_with_an_empty_hedge_budget`.
