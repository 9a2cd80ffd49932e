# A suspended node answered as fresh

An independent tester (a model) stopped a node and its clocks for 7 s. After it resumed, 60 of 60 HTTP session reads were `FRESH`, and
lacked writes that were 5.6 s old. Only the Java client's `ClockMonitor` protected against this. The HTTP gateway's client
stops with its node, and a new client has no earlier clock reading to compare with.

A node whose clocks all stopped, and which has received no frame since, is in the state of one that never stopped. So there is no fix without a round trip.

## Fix

`SuspensionDetector` compares the node's monotonic clock with the reading in each peer frame. A read can ask for a `ClockCheck`: it
waits until a replica of its partition on another machine has echoed the read's arrival, with no loss of time since the proof instant. Otherwise its
bound is raised above the budget. The frame header already has all that this needs, so a peer of the previous release can answer.

The client asks for the check from a node that may share its machine, which covers HTTP and Python, and from any node process until one such
answer has been fresh. A node that has seen a loss also checks every read with an older proof.

| option | why not |
| --- | --- |
| Make these reads `latest`. | They would fail during each election, and could never be `STALE`. |
| Check every read. | With slow links between nodes, Java decisions would miss their deadlines, though their own clocks protect them. |
| Read from two replicas. | A partition has two index copies, so one failure would make it stale. |
| `CLOCK_BOOTTIME`, or the wall clock | A hypervisor can stop those too. |

## Cost and limits

An HTTP session read that its own node serves takes a round trip between nodes. A node that reaches no peer is now stale at once for such reads, not after 2 s.

That node's `STALE` bound could still omit a suspension, and a Java client in a container was unprotected. [A later fix](client-suspended-with-its-node.md)
checks every session read.

`SuspendedNodeTest` shows the cases, and `scripts/mutate suspension` removes each rule.
