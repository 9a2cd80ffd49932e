# Faults under load, run again

A developer (a model) tried to reproduce earlier misses. Each row is one run of `kestrel.yaml`, with the nodes and the generator on the same six CPUs.

| earlier miss | run | result |
| --- | --- | --- |
| [Writes over 1 s with an old or empty disk](promise-audit.md) | The `one-node` drill on da138aa. | Not reproduced: 536 and 508 ms. The drill failed, since 7,230 decisions took over 50 ms. |
| The same with a full disk | The `full-disk` drill, just before fa43079. | Not reproduced: 263 ms. |
| [An emptied node not ready after 240 s](emptied-node.md) | The same `one-node` run, with 300,000 events of history. | Not reproduced: it led again within 22 s. Day-35 history was not tried. |
| [Decisions not fresh while a dead node is drained](emptied-node.md) | da138aa, four nodes with `bench seed --density-percent 4`, at `--load-factor 0.75`. | Reproduced only as lateness: 5,212 decisions took over 50 ms in the 7.8 s until all replicas served. None was stale or refused, and writes took at most 842 ms. Recovery still has no permits. |
| [Cold nodes refuse writes](cold-cluster.md) | fa43079, six restarted nodes at `--load-factor 0.35`, with uncapped replays. | No write was refused, but the slowest took 27.6 s, and 90% of the decisions were not fresh. Replay used under 2 s of CPU time on each of the three nodes examined, which suggests overload. No run without replays was made. |

Two faults of the tools distorted these runs. The [checker starved](bug-starved-checker-blocks-bench.md), so the last two rows gave it `SCHED_BATCH`.
A [base of the template was missing](bug-interrupted-read-deletes-base.md), so the drain's run reported that view's seeded counts as lost writes.
