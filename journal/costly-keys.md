# One costly key

**Problem.** An independent tester (a model) sent 1,000 decisions a second to one merchant with `top_k(card_id, n: 5, window: 30d, resolution: 1h)`. Only 1% of them were timely, and 15% of the decisions on other keys.

| cause | change |
| --- | --- |
| Each read scanned the window's total, of up to 720 × 512 values. | `TopValues` keeps the leading values of the last selection, a cut below which all others lie, and the values that have risen past it. It scans again only when too few are left above the cut. |
| A late position was hedged to the followers, whose cached rows had moved on. Each read that came out of order then rebuilt the row from its base and its whole chain, and its total on the event loop. | `PastRows` keeps a packed checkpoint at the lowest readable offset, so such a load folds 2 to 4 s of updates. Hedges have [a budget](hedge-budget.md). |
| A read that had waited for `LargeAnswerBudget` was evaluated after its caller had given up. | It [expires](decision-overload.md). |

A sorted index of all values was rejected without a run: it would add a tree operation to every update, and its nodes to every row.
A cursor for each waiting read was rejected too, since each is a whole decoded row.

## Result

With those changes, three nodes on four CPUs of a quiet machine answered 99.6% of the merchant's 1,000 decisions a second in time, and 99.7% of the others, whose median stayed at 9 ms. That is one run; another, on a busy machine, had 99.2% of both.

## A row that stays costly

A cheap `top_k` says nothing of fairness, so further runs switched `TopValues` off. Each is one run, and only the first had a quiet machine.

| build | other keys' decisions timely, % | the same beside a cheap view |
| --- | --- | --- |
| A costly row gets a quarter of the loop, and all of its idle time. The loop counted as saturated, and other keys were shed. | 13 | 100 |
| While other rows are read, it gets only an eighth more. Nothing else was shed. | 51 | 100 |
| Its waiting reads are retried only when one can be evaluated. | 38 | 97 |
| The worker that loads a past row also sums its values. | 3, at a load average of 106 | 84 |

A profile of the third run had 40% or more of two loops in those sums, each an uninterruptible step of tens of milliseconds. That led to the last change, whose run shows only the machine's load.

That build was then run on quiet CPUs, and two causes were left:

- The budget's burst let one row hold the loop for 62 ms. It was also charged in CPU time, while a loop that shares its CPU is blocked for longer. Repeated evaluations now have a burst of 10 ms, in elapsed time.
- Reads that arrived out of order kept a worker rebuilding the row, for a third of a core on each node. A load of a row over 4 MiB is now followed by a pause of about ten times its cost.

| build, one run each | other keys' decisions timely, % | their median, ms | nodes' cores, of 4 |
| --- | --- | --- | --- |
| before | 56 | 52 | 3.66 |
| both changes, with the pause from the load's elapsed time | 99.6 | 28 | 3.08 |
| both changes, with the pause from the row's size (chosen: a stall does not lengthen it) | 98.8 | 23 | 2.82 |
| the same with `TopValues` on | 100 | 3 | 2.13 |

The two changes were not measured separately. The costly key itself is timely at 150 decisions a second, and for under 2% at 1,000, before and after.
Other keys are now timely, but their median is six times the 4 ms beside a cheap view, because one evaluation cannot be interrupted. The next step is to evaluate costly rows on a worker.

## The longest list

With `n: 256`, each read rebuilt a heap of 288 candidates that the previous read had left in order. `TopValues` now sorts them, which takes linear time then.
A selection from 146,000 values, after one update, fell from 75 to 13 µs, and from 8.6 to 3.2 with `n: 5`.

In one run of the tester's script with `n: 256`, 1,000 decisions a second on that key were all timely, as were those on other keys, whose median rose from 3 to 12 ms. There is no run before the change.
Evaluation on a worker was not built. A key whose row takes milliseconds at each of 1,000 positions a second needs several cores wherever it runs.
