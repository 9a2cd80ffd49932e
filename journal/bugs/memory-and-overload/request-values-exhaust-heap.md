# Nested request values and wide explanations ended a node

**Found by** an independent tester (a model). **Fixed.**

Sixty waiting reads with a nested `request` value of 2 MB ended a node. So did four explanations on a stream with 1,024 long field names, whose answers had 278 MB each.

**Cause.** Only the bytes of such a body counted against a share, and its decoded values take 50 times as much. An explanation's limit counted stored bytes, in which a null field takes one.

**Fix.** `DecodedBodies` parses a large body within `RequestMemory`, and counts the values that a waiting request keeps as part of its body. A body has at most 500,000 JSON tokens. An explanation's events have at most 16 MiB with their fields' names, and its JSON is reserved before it is written.

**Cost.** An explanation on a stream with more than about 25 fields has fewer than 10,000 events.

**Test.** `ContextHeapTest` and `ExplanationTest`.
