# A sidecar

## Problem

A scorer without the Java client sends each decision to one node, which parses it, and asks the keys' replicas. That cost the nodes 1.7 times the CPU time, and the scorer could not hedge past a slow node without repeating the whole decision.

## Decision

`freshpipe sidecar` runs the nodes' own `ContextRoutes` and `EventRoutes` beside the scorer. They need five methods of their process, which are the `DataGateway`.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How many clients? | One, on one event loop. | One for each few cores, as in a node. Each client costs the nodes its own frames and clock requests. |
| `source` on a write? | It is a 400. | Only a node knows the source's watermark, so `late` would silently be missing. |
| The cluster is down at the start? | It exits 1, with the cause. | Waiting would hide a wrong URL or token behind a process that runs. |
| Whose token? | The sidecar's. | A caller's token would need a client for each token. |

It has no gRPC port.

## Cost

A Python program sent 300 decisions a second, each with `write` and three views, on six connections. It shared three CPUs with three nodes and the sidecar. The runs alternated, took 12 s each, and had no failed decision.

| path | p50, ms | p99, ms | the nodes' cores | the sidecar's cores |
| --- | --- | --- | --- | --- |
| To a random node | 7.7; 5.4; 4.9 | 27; 17; 13 | 1.75; 1.31; 1.33 | |
| Through the sidecar | 5.3; 4.3; 5.4 | 17; 13; 14 | 1.03; 0.88; 1.11 | 0.28; 0.22; 0.21 |

The JVMs were still compiling, which favors the later runs. The nodes' CPU time was not compared with that of a Java scorer.
