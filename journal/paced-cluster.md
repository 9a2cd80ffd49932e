# The paced cluster on separate machines

## The question

On 100 two-core machines, 13 to 16% of decisions were late, and three nodes on one machine show none of it. A review found that twelve machines with
80 decision clients and 20 producers do. Only separate machines have their cost for each packet, so these runs answer three questions:

1. Where does a node's time go at 0.4.0, by thread and by method?
2. Does one node's crash stall writes here, as it did for over 20 s at full size?
3. What do pacing, the client's budget and the limit on leadership transfers each gain, on the same machines?

Twelve machines showed no stall of writes, and have 11 peers for each node instead of about 70. So 100 machines answer two more:

4. Does the paced system hold the brief's load, and where does its time go?
5. Does one crash still stall writes there?

A 15-minute run with three faults, and 0.4.0 on the same machines, then gives the figure of the main job.
