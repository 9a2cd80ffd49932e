# The layers of `core`

**Problem.** `core` had 27 packages side by side. They had no cycle, but nothing said which may use which. `control` had the metadata's model and its planners,
so a view that built a report depended on the controller's package. `partition` had over 60 classes, each of which could reach all of `PartitionLog`.

**Decision.** Ten layers, as a review proposed. [The architecture](../docs/development/architecture.md#layers-of-core) lists them.

## Dependencies that went against the layers

| dependency | change |
| --- | --- |
| `ClusterMetadata` called the placement planners. | `InitialMetadata` creates a new cluster's metadata. |
| The read path called `MinEventTimeRepair`, a planner. | Its check is `MinEventTimeCheck`. |
| A restore called `RekeyCoordinator` and two services of the controller. | `RekeyStates`; each store encodes its own snapshot. |
| The write path and the archive used `PartitionLog` and `PartitionHost`, which use them. | They see `WritableLog` and `WriteHost`, or `ArchivedLog` and `LogHost`. Each has one implementation. |
| `Deduplicator` took a `PendingWrite`. | It takes the request, its hashed ids and its `DuplicateSet`. |
| The collection of objects uses `PartitionSplit`. | That is a plain value, so `split` is in `base`. |

## Where the layout differs from the review's

- `migration` is in `storage`, since views convert bases as they load them.
- The planners of erasures, splits and rekeys are in `controller`. They use its `NodeTracker`, and `PlannerSequence` orders them.
- `ReadQueue` is in `node`, since its checks read `ShardContext`.
- `log` has a fifth package, `state`, for what the write path and the archive share. Without it, one would use the other.

## Cost

Java has no visibility between a package and the public. `write` keeps 20 of its 33 classes private to it, but `deduplication` and `archive` only 3 of 9 each, and `state` none.
The gain there is the direction: neither can reach a queued write or `PartitionLog`. `controller` stays one package, with 10 of 66 classes public.

## The source of the rules

| option | verdict |
| --- | --- |
| A table in `ArchitectureTest` | Each `package-info` would repeat it, unchecked. |
| An annotation on each package | It needs a type in the product that only a test reads. |
| A "May use" sentence in each `package-info`, which the test parses | Chosen. A layer names layers, and a package names others of its layer. A missing sentence, an unknown name or a cycle fails the test. |
| A Maven module for each layer | The compiler would enforce it, but the simulator's tests need all layers, and their helpers use private members of several. |

## Checks

A script made the move. The compiler's references gave the members that had to become public. The simulator's summaries of 60 seeds are identical before and after.
`scripts/mutate --check` only matches text, so all mutants of `core` were also compiled; one needed a public method.
