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
