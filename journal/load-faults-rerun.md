# Faults under load, run again

A developer (a model) tried to reproduce earlier misses. Each row is one run of `kestrel.yaml`, with the nodes and the generator on the same six CPUs.

| earlier miss | run | result |
| --- | --- | --- |
| [Writes over 1 s with an old or empty disk](promise-audit.md) | The `one-node` drill on da138aa. | Not reproduced: 536 and 508 ms. The drill failed, since 7,230 decisions took over 50 ms. |
| The same with a full disk | The `full-disk` drill, just before fa43079. | Not reproduced: 263 ms. |
| [An emptied node not ready after 240 s](emptied-node.md) | The same `one-node` run, with 300,000 events of history. | Not reproduced: it led again within 22 s. Day-35 history was not tried. |
| [Decisions not fresh while a dead node is drained](emptied-node.md) | da138aa, four nodes with `bench seed --density-percent 4`, at `--load-factor 0.75`. | Reproduced only as lateness: 5,212 decisions took over 50 ms in the 7.8 s until all replicas served. None was stale or refused, and writes took at most 842 ms. Recovery still has no permits. |
| [Cold nodes refuse writes](cold-cluster.md) | fa43079, six restarted nodes at `--load-factor 0.35`, with uncapped replays. | No write was refused, but the slowest took 27.6 s, and 90% of the decisions were not fresh. Replay used under 2 s of CPU time on each of the three nodes examined, which suggests overload. No run without replays was made. |

Two faults of the tools distorted these runs. The [checker starved](bugs/tests-and-tools/starved-checker-blocks-bench.md), so the last two rows gave it `SCHED_BATCH`.
A [base of the template was missing](bugs/consensus-and-membership/interrupted-read-deletes-base.md), so the drain's run reported that view's seeded counts as lost writes.

## Six nodes in three zones

[The benchmarks](../docs/benchmarks.md#faults-on-one-machine) have three runs of fd6e3125, one at each rate, with no violation. No decision was stale or refused.
All late ones were in the first run, which had the lowest rate, and followed a node's return. In its rolling restart the generator itself was 233 ms late, against 4 ms in the
other. So other load on the host is suspected, but steal time was not recorded. `latest` reads over HTTP beside a cut-off leader were not measured.

On twelve 2-core machines, the end of a zone's 20 s cut left 15,000 decisions not fresh. Two such cuts of 14 s here, at a third of that rate for each node, left none.
The machine that yielded its leaderships had 0.9 core of steal time. `CatchUpBudget` allows 12 MiB/s however late the event loop is; a rate that
follows the loop's delay, as `BacklogLimit`'s does, is the next thing to try. It is not built, since nothing here could show a gain.

## Outages that stay

| outage | why no fix was built |
| --- | --- |
| [Writes wait for index nodes after a full stop](bugs/index-nodes/cold-start-needs-index-nodes.md) | A write needs a true `source_time`. The log's last time is only a lower limit, and a producer's event time may be a backlog's, so neither can replace the missing clocks. |
| [A dead voter stays beside a full disk](bugs/consensus-and-membership/dead-voter-stays-beside-limited-node.md) | The pair could take no write either, and would give up the quorum with the returning voter, which can. |
| [1,000 views](bugs/memory-and-overload/large-catalog-stalls-nodes.md) miss their 100 s | In two runs, all were `READY` just after the limit, and 969 at it. No live request failed. It was not profiled again. |
