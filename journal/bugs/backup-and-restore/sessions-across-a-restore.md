# Sessions mixed restore epochs

Independent testers (models) found the first three, and a review the last.

| effect | cause | fix |
| --- | --- | --- |
| A new client's first read was `CLUSTER_RESTORED`. | Its write began before the first table, so the session had offsets but no epoch. | The session takes the epoch together with the offsets. |
| A client was refused until new events reached the discarded offsets. | A call that spanned the restore added its earlier acknowledgments to the reset session. | They count for nothing, and their events are `UNKNOWN`. So is the rest of the call, which keeps the order of a resend. |
| The Python client was refused while its node was down. | A connection error tied with the other nodes' refusals, so it never took the new token. | A node's answer ranks first. |
| An answer of another epoch was accepted, and decoded by the wrong catalog. | Only its view id was checked. | It is ignored. A decision that meets a restore starts over, so its session is refused exactly once. |

**Cost.** A call that is partly acknowledged at a restore must be resent.

Tests: `RestoreEpochTest`, and Python's `test_takes_the_token_of_a_refusal_beside_an_unreachable_node`.
