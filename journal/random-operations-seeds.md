# A tester's random operations gave new nodes dead seeds

One run of an independent tester's (a model's) `random_operations.py` failed, with the arguments `1 90 0`: node 9 never joined, and the keys that it was asked for were unreadable.
No write was lost.

The script is wrong. It gives each new node only the three founding nodes as seeds, and had drained and stopped all three. A node that no peer knows, and whose seeds are gone,
has nobody to contact. Whether a run gets that far depends on the machine's speed.

Its replacement lists all earlier nodes as seeds, as `init add-node` does, and keeps the checks, timeouts and random choices. A reviewer (a model) judged it equally strict.
It reaches [an emptied node with removed seeds](bugs/disks-and-recovery/emptied-node-with-removed-seeds.md) less often, which `UnreachableSeedsTest` covers.
