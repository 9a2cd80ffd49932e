# A test of allocated bytes failed now and then

**Found by** CI: `HistoryScalingTest` measured 209,428 bytes for a tick with 500 segments and 262,052 with 25,000, and allows a difference of 50,000.

**Cause.** Escape analysis removes up to 18% of a tick's allocations. Whether it applies depends on the tests that ran before in the same JVM,
and a deoptimization between the two measurements ends it.

| JVM | 500 segments | 25,000 segments |
| --- | --- | --- |
| Interpreter | 229,740 | 262,492 |
| C2 from the 500th call | 188,808 | 215,739 |
| The same, with `-XX:-DoEscapeAnalysis` | 229,740 | 262,492 |

**Fix.** Surefire runs its JVMs with `-XX:-DoEscapeAnalysis`, so the six tests that count allocated bytes no longer depend on the JIT.
No test or limit changed. Nodes that tests start as processes keep the optimization.
