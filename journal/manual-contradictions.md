# Contradictions in the manual of 0.3.0

A review (a model) found 22 places where the manual contradicted itself, and three promises that had left it. Another checked each against the code of 0.4.0.
*Reworded* means that the product was right. *Open* means that it breaks the promise, which stays in the manual.

| | subject | verdict |
| --- | --- | --- |
| 1 | The bound's start and size | Reworded. The README's promise follows from the guarantee. The 0.1% is a node's bound, before the sum of clocks. |
| 2 | A position below an earlier result | [Fixed](bugs/clients-and-sessions/position-below-concurrent-result.md). Both clients' pages now name the reset of a session. |
| 3 | Erasure as "the one exception" | Reworded: retention and three more commands remove events. **Open:** the Kafka port acknowledges an invalid record, which no view counts. |
| 4 | A stalled partition affects only its keys | **Open.** It blocks a Kafka producer, and behind a source it makes [all values of an added key stale](rekeying.md#declared-sources). Ordered delivery also delays a shared key's results by up to 100 ms. |
| 5 | Live first | Reworded: `UNKNOWN` is a failure. **Open:** [a rekey's hold](bugs/added-keys/rekey-hold-needs-metadata.md) causes it, without a metadata leader or with a timeout below the hold. |
| 6 | Equal to a recomputation | Reworded for expired events. **Open:** [an added key's exceptions](bugs/added-keys/added-key-differs-after-resends.md). |
| 7 | Training rows, bit for bit | Reworded: a live event's row equals its `before_write` result, until an erasure or new evaluation rules change it. |
| 8 | `latest` and Kafka | Reworded: it has what the cluster acknowledged. The other two uses of the word are values of other settings. |
| 9 | `DUPLICATE` | Reworded: every key has the event, unless it is erased. |
| 10 | The ages of a retry | No conflict. A position of 1 s has a bound of 2 s. The client's 110 s and the nodes' 125 s are margins around the 2 minutes. |
| 11 | Fresh | Reworded: the glossary has both meanings, and the one-node target names its deadline. |
| 12 | Copies of running nodes | Reworded: they are no backup, and `restore` tells sessions of their loss. |
| 13 | Rollback with an object store | Reworded. No release before 0.3.0 has a store. In one run, 0.3.0 restored its own backup after a finalization and an erasure. |
| 14 | Earlier clients | Reworded: the page names the token and the barrier. |
| 15 | Draining | Reworded: three nodes must remain, and a revocation is for the clients. |
| 16 | An erasure's completeness | Reworded: when a batch starts. [Split keys](bugs/erasure/erasure-misses-key-across-chunks.md) are fixed. **Open:** invalid records from before 0.3.0. |
| 17 | Roles | Fixed: invalid records and the busiest keys need `export`. The page now says that `--clear` needs `admin`. |
| 18 | Index nodes | Reworded: the saving needs decisions without `write`, and the delay is at most 60 s. |
| 19 | Warm rows | Reworded, with the same two exceptions. |
| 20 | Input rules in `backfill` | Reworded: it converts text first. Only it has `--time-zone`, and without that both formats reject a time with no zone. |
| 21 | Future-dated events in windows | Reworded. They count at once, and `freshpipe test` has none. |
| 22 | 4xx after a stored event | No conflict: such an answer has the status 200 or 503, as the page now says. |
| | "A name is unknown only if a metadata leader confirms that" | [Fixed](bugs/status-and-commands/commands-refused-by-outdated-catalog.md), and promised again: only a current catalog refuses a name. |
| | "An inactive version never delays the active ones" | **Open**, and not promised again. It [shares their event loop](feature-groups.md#inactive-groups), in slices of 0.25 ms and for up to half of the time. |
| | "A `latest` read is safe regardless" of clock rates | It still holds for acknowledged events. The bound on events that are only accepted, and on sources, needs the clocks, which the fault model assumes. |
