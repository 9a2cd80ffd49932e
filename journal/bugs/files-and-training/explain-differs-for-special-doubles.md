# `explain` lost a negative zero, and refused a non-finite group

**Found by** an independent tester (a model). **Fixed.**

| symptom | cause | fix |
| --- | --- | --- |
| Over HTTP, a request field of -0.0 became 0.0, in reads too. | The body's numbers are integers and decimals, which have no signed zero. | `NegativeZeroParser` keeps its text, as an event's parser does. The first version also kept the integer `-0`, which an event reads as 0; another tester found that. |
| The key `["c", "Infinity"]` of an answer was refused. | JSON answers have non-finite doubles as text, which the input rules refuse. | A double part of a key accepts those three texts. |

There is no cost.

**Test.** `DecisionIntegrationTest.explainReproducesANegativeZeroAndANonFiniteGroup`.
