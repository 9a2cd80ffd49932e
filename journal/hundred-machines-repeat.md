# A hundred machines, repeated

## Questions

[The first run](hundred-machines-day-35.md) was not `valid`, and 0.23% of its decisions were late. Since then, hedging, placement, append rounds,
promotions and the bound have all changed. One machine cannot show a node with 80 clients and 20 producers on its own two cores, so:

1. Is context age p99.9 finite on 100 two-core machines on day 35, through three promotions and three faults?
2. Which decisions are still late, and how many of them does a bare echo explain?
