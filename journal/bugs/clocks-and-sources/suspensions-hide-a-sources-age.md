# Consecutive suspensions hid a source's age

[The sum of two clocks](../../sum-of-clocks.md) starts at the partition's proof, and a barrier is older. For the time in between, a node inferred what its clock had lost.

| found by | schedule | result |
| --- | --- | --- |
| The simulator | Three isolated nodes are suspended in turn for 700 ms. | `FRESH` at 1,723 ms for a source that was 2,401 ms behind. No comparison of clocks shows equal losses. |
| The simulator, after a first fix that summed two clocks over contact gaps of 300 ms | The same for 50 ms, five times. | The bound omitted the suspensions. |
| An independent tester (a model), on real processes | A and then B for 3.5 s, and C's frames reach B 0.5 s late. | `FRESH` at 0.3 to 0.6 s for a barrier of 3.4 to 3.9 s. |

A directed simulation with one report missed the last case. Each threshold left another schedule open, so the inference was deleted.

## The rule

Take an interval of true length `T`, and `n` machines whose clocks were read before and after it. Machine `i` has counted `e(i)`, so it was suspended for at least `T - e(i)`.
Suspensions do not overlap, so these times add up to at most `T`. Hence `T <= sum(e) / (n - 1)`.

`SuspensionBound` takes the lowest such limit over the subsets of a node's peers. A reading precedes the interval if it arrived before it, and follows it if its frame echoes a later instant.
Each `SourceInstant` records until when it covers suspensions. The issuer, each hop of the flood, the answering node and the client then cover consecutive intervals.
The rule detects nothing, and discards no barrier or report.

## No system can give a lower bound

| execution 1 | execution 2 |
| --- | --- |
| No machine is suspended for a time `d`. | The `n` machines are suspended in turn, each for a time shorter than a frame's transit, for `d * n / (n - 1)` in all. |

Every clock counts `d` in both, and the network can deliver the same frames at the same readings. So a bound that is true in the second is `d * n / (n - 1)` in the first too.
On three machines, a barrier therefore makes views stale after 1.33 s, and on two after 1 s. An `event_time` is not scaled, since it rests on wall clocks anyway.

| option | why not |
| --- | --- |
| The sum of two clocks since the barrier. | It is the case `n = 2`, and is stale after 1 s on any cluster. |
| Assume a shortest suspension. | It gives the factor 1 while frames arrive, but a hypervisor promises no such limit. |
| A barrier carries a vector of readings. | In a large cluster, the answering node has no link to the issuer's peers. |
| One logical clock that adds a limit for each round trip. | Consecutive round trips overlap, so their slack adds up. An interval has slack only at its two ends. |

**Tests.** `SuspendedSourceTest` has the tester's schedule, and random ones on six layouts of machines. `scripts/mutate sources` removes each rule.
