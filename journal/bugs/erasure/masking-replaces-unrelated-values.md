# Pending erasures replaced the computed strings of unrelated keys

**Found by** an independent tester (a model). A regression from 0.3.0. With 20 erased emails of different lengths pending, 13 of the 100 values of a `last_n` of `concat(email, country)` became a surrogate, though none resembled an erased key.

**Cause.** The [search for keys in computed strings](pending-erasure-shows-key.md) hashed each position for each key length, and masked every value after 32,768 hashes in an answer.
For the same reason it masked `jo.ann@a.org:DE` for the erased `ann@a.org`, and a key in another case although the expression kept the case.

**Fix.** A value is replaced only after a match. `EmbeddedVariables` derives the constant text on each side of the key, and whether the string ends there. The search hashes only the positions that fit.
`email || ':' || country` takes about one hash for each value, and `concat(email, country)` one for each key length.
With no separator on either side, as in `concat(a, email, b)`, every position remains. Beyond 32 MiB of hashing in an answer, which is 524,288 short hashes, such a feature is an error that names the limit and the remedy.

**Rejected.** A rolling hash in each erasure would filter the positions. It is linear in the key's bytes, so each of its bits would halve the work of guessing a key from the store.

**What remains.** `concat(card, country)` gives `card-12345678DE` for two pairs of values, one with the card `card-1234567`. Their rows are equal, so hiding the one hides the other. The feature is named in `incomplete_features`.

**Cost.** The limit is 16 times the former one, so one such answer can occupy the event loop that much longer. The budget for costly rows limits their rate.

**Tests.** `PendingErasureTest#manyPendingErasuresChangeNoUnrelatedValue`, `#keyThatContainsTheErasedOneIsUnchanged` and `#featureBeyondTheLimitOfTheSearchIsAnError`, `EmbeddedVariablesTest`.

A review (a model) found that "What remains" holds only for today's rows. A hash of the key beside each value of `first`, `last` and `last_n` would tell the two apart.
