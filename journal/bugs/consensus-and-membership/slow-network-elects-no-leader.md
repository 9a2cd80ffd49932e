# A slow network elected no leader

**Found by** the [promise audit](../../promise-audit.md), as bounds of 4.1 s with 200 ms on every link. A developer (a model) reproduced it on three processes
whose packets passed a TUN device that delayed each by 200 ms for 22 s, under `kestrel.yaml` at `--load-factor 0.42`. Elections went on for 17 s, and leaders
gave up for a lost quorum 31 times. That run's three CPUs were saturated. In the simulator, 260 ms on every link left partitions without a leader throughout.

**Cause.** Two timeouts that await an answer were constants near the round trip: a campaign's, and a new leader's wait
for the first reply. Above a round trip of 500 ms, every new leader resigned before a reply could arrive.

**Fix.** Each is extended by the node's shortest round trip, up to 2 s, while all of its links are persistently slow. A node with one fast link keeps its
timeouts, so one slow node delays no failover. No safety rule depends on a timeout.

**Not kept.** Extending a voter's and a transfer's timeouts too changed no test's result. The runs below still had both.

**Cost.** On such a network, a candidate that fails is replaced a round trip later.

**Test.** `SlowNetworkElectionTest`.

**Left.** In two runs after the fix, on six CPUs, leaders lost their quorum 0 and 1 times. But acknowledgments still took up to 10 and 14 s after the step in
delay, and one replica was 15 s behind. `ss -ti` showed peer connections with BBR windows of 12 to 16 segments and up to 900 KB unsent. The windows grew to
about 800 within 14 s. That is in the kernel, and the simulator has no TCP, so it has no test.

**CUBIC.** BBR sizes its window by the shortest round trip of the last 10 s. Peer connections now select CUBIC where the kernel permits it.
Each row is one run of 20 s, on three processes at 4,000 events/s. Two commits take 0.8 s at this delay.

| congestion control | slowest write | decisions refused or stale |
| --- | --- | --- |
| BBR | 5,296 ms | 753 of 4,192 |
| CUBIC | 1,195 ms | 0 |
| CUBIC, on connections that had lost 5 to 20% of their packets before | 6,055 ms | 995 |

The last row remains: after a loss, a connection has left slow start. A new connection would be in it again; that was not tried.
