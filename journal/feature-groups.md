# Feature groups

## Problems

- Changing one feature replayed the whole view, and stored all of it twice.
- All versions shared one live step and one watermark. An inactive version with 300 `ILIKE` features had 38% of the active
  version's reads refused.
- Batches were limited in records. Computed strings in one log entry could exhaust the heap.

## Reuse

A version refers to groups, and its new features form one group, which takes the version's id. Replay progress, base files
and the 0.1.0 catalog therefore needed no new identifier: an old version is a version with one group.

The CPU time to fold one mean partition of `kestrel.yaml` (`bench seed --density-percent 10`), in three alternating runs on
a busy machine. History before the last 25 hours has a tenth of its density, so the whole view and the last two rows cost
more in production.

| group | CPU s | base, MB |
| --- | --- | --- |
| all 20 card features | 10.05, 7.67, 8.25 | 29.5 |
| `declined_count_1h` | 0.08, 0.04, 0.03 | 0.2 |
| `spend_24h` | 0.43, 0.32, 0.34 | 2.2 |
| `merchant_count_24h` | 2.23, 1.93, 2.19 | 12.1 |
| `spend_30d` | 1.10, 1.06, 1.16 | 2.7 |
| `last_country` | 0.92, 0.81, 0.88 | 0.4 |

Groups must not accumulate, since a read opens one row in each.

| option | result |
| --- | --- |
| Merge groups in the background after a `drop`. | Needs no history. But features share buckets and counters within a row, so it needs a converter between any two row layouts. Not built. |
| Stop updating the features that no version uses. | A node with an outdated catalog still serves the dropped version, possibly from a peer's base. That would be a wrong answer. Not built. |
| Limit groups at `apply`. | Chosen. A version has at most four, each at least half used. Past that, the cheapest features replay again. |

The price is that a removed feature is still computed and stored, until its group is [regrouped](regrouping.md).

## Inactive groups

| option | result |
| --- | --- |
| Project them on background workers. | An index batch has about two records, so a task for each would cost more than the projection. Reads would wait for idle-priority threads. Not built. |
| Only on slack. | Any election takes all slack, so a scorer that names an inactive version would lose it in every failover. Not built. |
| On the event loop, after the active groups, within 20 to 50% of its time. | Chosen. An ordinary group is level again in the same cycle. A costly one falls behind, and returns to the replay's code once the log is compacted. |

The shares were chosen, not tuned. Slices end between records, so a base's offset can be inside a log entry. The same path
takes an active group whose updates for one entry exceed 1 MiB, and the last records before a group attaches.

The first version assumed that one record is a short step. A 2 MB string under 300 expressions is not, so an inactive group
leaves the event loop before a record of which it would read over 4 MiB.

Single runs, with three nodes on a machine at over twice its CPU capacity, so only the counts mean anything:

| load | reads |
| --- | --- |
| 3,000 events/s, and an inactive version with 300 `ILIKE` features | 1,450 of 1,450 fresh in the active version |
| About 7,000 events/s on 20 keys, and an inactive version with one shared and one new group | 3,533 of 3,533 fresh in that version, with equal counts in both groups |
| The same, while a third version replays with 760 KB of computed strings an event | 4,198 of 4,198 fresh in the active version; no node ended |

## Index nodes

A feed first projected all groups in one processor, so a costly inactive version delayed the active ones there.

| option | result |
| --- | --- |
| A second subscription for inactive groups. | Doubles the messages, and the two would rarely be at one offset for a version with both kinds of group. Not built. |
| One feed, whose batches name the groups that are behind. | Chosen. An ordinary group is level in the same batch, which grows by one byte. The copy derives a lagging group's proof from its own earlier watermarks. |

## Open

- A read whose groups are at different offsets waits or is refused, even if its own key has no event between them.
- `promote` waits for the offset, but not for the base to be in memory.
- After a restart, inactive groups share the recovery workers until 2 s after the active ones are loaded.
