# Regrouping

## Problem

A version reuses whole [groups](feature-groups.md). After the old version was dropped, its removed features were still computed,
stored and cached: up to half of a group, for good. A 24-hour `count_distinct` is 12 of a card partition's 30 MB.

## Options

| option | assessment |
| --- | --- |
| Convert the rows in a merge | Needs no history, but features share buckets and counters, so it needs a converter between any two layouts. Not built. |
| Stop updating the unused features | A node with an outdated catalog would serve them. Not built. |
| A hidden version that is replayed and promoted | Every list of versions would have to hide it, released clients' too. Not built. |
| **A group that no version refers to yet** | Chosen. Nodes already build whatever groups the catalog has, so only the metadata leader is new. |

The group takes a version's steps: a replay on slack, `READY`, and then one catalog change that moves every version's features to
it. A node on either side of that change has all groups of its own catalog, so no answer depends on when it learns of it.

## When

Regrouping at once would follow each one-feature change with the full replay that reuse had just saved. So it waits until the
unused features have cost as much as the build's second copy will: the replay's duration at 360x, times the used features,
divided by the unused ones. One of 20 features in a 30-day group waits 38 hours, and several changes share one replay. Feature counts
stand in for sizes, which only the nodes know.

## Wrong guess

The first version never finished. Node reports omitted every group that had no unfinished version with its id.

Small groups of different views are [combined](combined-groups.md) in the same way.

## Open

- Only the leader's log and the nodes' replay CPU time show a regrouping.
