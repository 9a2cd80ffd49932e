# Reads of the busiest key

**Question.** One merchant has 8% of the decisions, so its three nodes get 4,800 reads a second beyond their share. Should a client share a request in flight among equal reads, or reuse its last answer when a new one would be late?
Either answer was computed before the later call began, so it would need the clocks of two further machines for the time between. That is a new part of the proof.

**Neither is built, since the busy key is no longer worse than the others.**

| evidence | result |
| --- | --- |
| Two runs on 100 machines: the share of the late decisions that read the busy partition, against its 8% of all decisions | 7.7% and 7.8%; 4 to 9% at the generators with few late ones |
| `ManyClientsModel` on 100 nodes, at 80 and 200 µs a frame: late decisions | 0.017% and 0.004% |
| The same with ideal sharing: a read is free while an equal one is in flight | 0 and 0.012% |

A late decision counts for each of its three partitions. So the busy partition leads that list by far, but only by its share of the traffic. Reusing an answer could save only the decisions in which that key is the slowest: about a third of those 8%.

The model's busy nodes do fall into a backlog once their loops are near capacity, and a quarter of the busy key's reads would find an equal one in flight. Sharing is worth building if a key takes over half of its nodes' time.
