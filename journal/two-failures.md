# Which two failures a group survives

**Problem.** C fails, and is removed. B fails, and C returns. Two intact replicas run, and A has every commit, but the partition waits for B.
An independent tester (a model) measured 889 of 950 decisions refused or stale. The target was service within 2 s of the return.

## No rule allows both

Take three nodes, and any moment from which B hears nothing. A rule might promise:

- **Takeover.** A and C can commit without B.
- **Restart.** If A restarts, A and B resume without C.

| step | execution 1 | execution 2 |
| --- | --- | --- |
| 1 | B is cut off, and A loses power. | B is cut off, and A's running disk is copied. |
| 2 | Nothing happens. | By takeover, A and C acknowledge an event. Then both stop. |
| 3 | A starts with its disk, and reaches B. | A starts with the copy, and reaches B. |

At step 3, A and B have the same disks, memory and clocks in both executions, and C is silent. By restart, they resume in the first, and so in the second,
without the event. Only one replica has lost data, so that is inside the fault model. A safe rule therefore promises one of the two at most, at any moment.
A lease, a marker on a disk or a start id changes nothing, since the argument holds for any state.

Three voters promise takeover, and a pair promises restart. Removal switches from one to the other, so each remaining outage is one side of this choice:

| outage | the group had promised | test |
| --- | --- | --- |
| B fails after C's removal, and C returns. | Restart | `RemovedVoterReturnTest` |
| The same, after B's shutdown has waited for the removal. | Restart | `StoppedPairVoterTest` |
| B crashes before C's removal. | Takeover | `UnresponsiveVoterTest` |
| C is not removed beside B's full disk. | Takeover, since B may be unable to store C's return | `DelayedVoterRemovalTest` |

`scripts/mutate removed-voter-needs-operator` gives a pair the takeover, and execution 2 then loses the event. `recover` on a pair is the same takeover,
so the fault model must exclude a disk that returns to a state from before it.

## Options, none built

| option | gains | loses |
| --- | --- | --- |
| Never remove a voter. | The first two rows. | Any restart beside a dead node needs an operator. With removal, only a second permanent loss does. |
| Only one voter of a pair may take over. | Half of the first row. | That voter's restart waits for C. |
| A shutdown leaves a token with one peer, instead of waiting for the removal. | The second row, for 10 s after C's failure. | The stopped node cannot return with an empty disk, or after that peer's restart. |
| The metadata records a takeover, and a pair's restart consults it. | The first row on larger clusters, unless B and C are both metadata voters. The proof does not exclude this. | Restarts depend on a metadata leader, and need a write there to fence a superseded process. After the replacement delay, a fourth node already is a voter. |
| Exclude copies of running disks from the fault model, and trust a disk that has its latest start id. | Every row. | A virtual machine's snapshot, or a lost sync, could lose acknowledged events. |
