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

## gRPC

| question | chosen | rejected, and why |
| --- | --- | --- |
| How does it share the routes' logic? | It converts a message to the route's JSON, and the answer back. `GrpcSchemaTest` compares the schema with OpenAPI's. | Typed handlers beside the routes would state every limit and default twice. Converting an answer of 36 features takes 13 µs. |
| Generated classes? | None. The parser of topics' schemas reads `context.proto` at the start. | `protoc` would be a native program in every user's build. |
| A value's type? | A `Value` with a `oneof`. | `google.protobuf.Struct` rounds a long beyond 2^53. |
| Threads? | grpc-java runs on the client's event loop. | Its default executor would add two hand-offs to each call. |

Looking fields up without `findFieldByName` saved about 15% of a conversion, within the noise, and was dropped.

## One session

Tokens cannot be merged, so a concurrent scorer had only `latest` reads. The token `sidecar` names one session that all callers share, as those of a Java client do. It starts with every partition omitted, so it is monotonic across a restart.
Making it the default would have changed what a request without a token means. Returning its real token would encode up to 2 KiB for each answer.

## The nodes' CPU time

`bench --interface` ran at factor 1 without replays, on six CPUs of a busy machine. Each column is a round.

| interface | the nodes' cores | read p50, ms | not fresh, of 26,700 |
| --- | --- | --- | --- |
| Java | 1.88; 1.85; 1.62 | 1.1; 0.8; 2.3 | 0; 0; 0 |
| Sidecars, `latest` | 1.78; 1.88; 1.89 | 3.1; 3.6; 10.7 | 0; 19; 1,248 |
| HTTP to the nodes | 2.74; 3.04; 2.98 | 3.1; 3.8; 6.6 | 94; 113; 104 |
| Java, later | 1.87; 1.53; 1.82 | 1.0; 1.7; 0.7 | 0; 0; 0 |
| Sidecars, their session | 1.87; 1.84; 1.78 | 1.9; 1.7; 1.2 | 0; 0; 0 |

[The current figures](../docs/benchmarks.md#sidecars) are from reserved CPUs. The two rounds above 1.15 have an unusually low figure for Java and a higher latency, as if those nodes had paced more. One more pair (1.95 and 1.82) is omitted, since another load reached its first cluster by mistake.

## Latency

Four threads of a Java program sent 300 to 900 decisions a second, each with three views of `kestrel.yaml`, in three alternated rounds of 4 s. The sidecar was a process of its own, and all shared six CPUs.

| path | read: p50; p99, ms | with `write`: p50; p99, ms | sidecar's µs for a read; with `write`, when saturated |
| --- | --- | --- | --- |
| Java client | 0.37, 1.00, 0.40; 1.1, 7.9, 1.3 | 4.2, 3.0, 2.9; 14.6, 8.9, 6.4 | |
| HTTP | 0.51, 0.94, 0.81; 1.9, 4.6, 3.2 | 6.6, 2.7, 3.1; 29.5, 7.4, 7.7 | 73; 168 |
| gRPC | 1.07, 1.45, 1.31; 3.7, 5.4, 5.3 | 7.5, 3.7, 3.0; 27.2, 8.6, 6.0 | 100; 232 |

At the low rate, a request took 375 to 1,140 µs of the sidecar's CPU time. gRPC's further 0.5 ms includes the caller's library. A batch of 15,000 events took 260 to 500 ms over HTTP, and 580 to 700 over gRPC, whose `DynamicMessage`s and JSON explain the difference.
In a profile with `write`, HTTP and JSON were about 40% of the loop, the client the rest, and no method above 12% (`writev`).

The worst gap was a new process's first decision: 170 to 260 ms over HTTP, and 150 to 290 over gRPC, during which the one loop served nobody else. `SidecarWarmUp` loads those classes first, which leaves 45 to 56 and 18 to 35 ms, and adds 0.3 s to the start.
The compilers still need about 20 s of load.
