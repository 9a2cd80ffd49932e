# Limits of a token

## Problem

Any team's token could overwrite another team's data, and a CI token needed `admin`, which can drop an active view. A check of names is worth little if one route or request omits it.

## Decision

| question | chosen | rejected, and why |
| --- | --- | --- |
| How can a new HTTP route not omit the check? | `AccessGuard` checks the path's `{stream}`, `{table}` or `{view}`. It refuses any other route to a limited token, unless one of two lists has it. | A rule as an argument of each route. It is as safe, but a wrong rule is then one of 40 places to review. |
| And a new request of the client protocol? | `RequestAuthorizer` has exhaustive switches, so it does not compile without its rules. | |
| Which streams does a write use? | Those of its records. | Its fingerprints, which the client chooses freely. |
| Who checks an `apply`? | The metadata leader, on the compiled catalog. | The file's text: each new property would need a rule. The receiving node's catalog: if it is outdated, a restated stream looks unchanged and reverts another team's setting. |
| Does a read need the view's streams? | No. A scan and an `apply` do, since they show events. | With that rule, nobody could share features without their events. |
| What does the Kafka port do beyond the rate? | It delays the request, as a broker's quota does. | A retriable error would put a gap into an idempotent producer's sequence. |
| Which clock ends a token? | The node's wall clock. | Cluster time is unknown while a node starts or is cut off, when operators need their tokens most. |
| What does release 0.4.0 do with a limited token? | It refuses the file, whose version is 3 only while such a token exists. | Skipping the limits would widen the token. For the same reason, a limited `apply` needs feature level 5. |

A node that lacks a stream's id answers `UNAVAILABLE`, since it could otherwise relay the write to a leader that has it.

The checks of names and rates run only for a token that has such a limit.

## Decisions beyond the rate

An independent tester (a model) sent 50 decisions a second through a sidecar whose token had 20 requests a second on each of three nodes. Only 2 of 250 were fresh and accepted.
A decision was two counted requests, so it failed if either was refused, and its resent reads then took the permits of the writes.
Now a position counts with its write, and other reads leave half of the burst. The same run has 250 of 250. A modified client could send positions without writes, but a position is only answered for a stored event.
