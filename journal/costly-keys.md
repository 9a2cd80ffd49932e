# One costly key

**Problem.** An independent tester (a model) sent 1,000 decisions a second to one merchant with `top_k(card_id, n: 5, window: 30d, resolution: 1h)`. Only 1% of them were timely, and 15% of the decisions on other keys.

| cause | change |
| --- | --- |
| Each read scanned the window's total, of up to 720 × 512 values. | `TopValues` keeps the leading values of the last selection, a cut below which all others lie, and the values that have risen past it. It scans again only when too few are left above the cut. |
| A late position was hedged to the followers, whose cached rows had moved on. Each read that came out of order then rebuilt the row from its base and its whole chain, and its total on the event loop. | `PastRows` keeps a packed checkpoint at the lowest readable offset, so such a load folds 2 to 4 s of updates. Hedges have [a budget](hedge-budget.md). |
| A read that had waited for `LargeAnswerBudget` was evaluated after its caller had given up. | It [expires](decision-overload.md). |

A sorted index of all values was rejected without a run: it would add a tree operation to every update, and its nodes to every row.
A cursor for each waiting read was rejected too, since each is a whole decoded row.
