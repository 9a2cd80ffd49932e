# Three frames a decision, and one budget for the rest

**Problem.** With 80 clients, a decision of three keys cost 4.4 to 5.1 frames. Slow answers caused hedges and requests for clocks, which slowed the nodes further.
Only 0.16 of 0.82 hedges a decision won.

**Model.** `ManyClientsModel` runs 80 real routing cores in virtual time, at 600 decisions a second for each node. A node spends a fixed time on each frame, stalls for 30 ms on average,
and has proofs of 20 to 70 ms. It shows the collapse: with 250 µs a frame, which the reads alone load to about 40%, the old client made 74% of the decisions late.
