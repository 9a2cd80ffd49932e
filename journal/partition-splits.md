# Splitting partitions

**Problem.** 60 partitions fill at most 180 nodes, and starting with thousands saturates a small cluster. `Partitioner` uses a modulus, so
doubling the count divides partition `p` between `p` (the parent) and `p + P` (the child). The aim was acknowledgments within 1 s.

## Options

Only the last was built; the costs of the others are from reading the code.

| option | why not |
| --- | --- |
| Each replica creates the child when a split entry commits. | The child's keys would wait for a seal, the restart rule, an election, a recorded log start, and loads of ids and rows: a restart of half of all keys. The restart rule needs all three voters, so one failure at that moment would be an outage. |
| The child shares its parent's segments and objects. | Collection, pins and repair assume that an object has one partition. Replays would read every record twice after one split, and 32 times after five. The rewrite is needed anyway. |
| One partition at a time (linear hashing). | It lowers the peak cost, but every client, session and source report would need more than a count. |
| **The child is an ordinary group that follows its parent, and then takes over.** | It processes records twice meanwhile, and needs disk space for half of the history. Nothing waits for a child until it can serve. |

## Rules

- The child's leader appends the committed batches of the parent on its node, unchanged, so offsets, source times and batch ids continue.
  An entry *skips* what the parent has compacted; each replica rewrites those offsets from its own parent's segments, or fetches them from a peer.
- Until it takes over, the child's proof is the earlier of its own and its parent's. So its reads, positions and index copies are true with no further rule.
- The metadata doubles first. Then the parent's log ends the child's keys at an entry, and the child's log starts them after the same offset.
  A node whose log has that entry, and whose metadata lacks it, serves nothing.
- A parent drops the other keys from files only once two replicas of every child need nothing of it. A segment records the count under which it is filtered.
- A session cannot give a child its parent's offset: a client with the old table can get an offset from after the split, which an idle child never reaches.
  The new partitions count as omitted instead, so their first read is `latest`.
- A source's report, a scan and a listing name their partition count. A report that names none holds back all descendants.

## What failed

| finding | by | fix |
| --- | --- | --- |
| After a cancelled split, `latest` restored the discarded child's manifest, whose term was higher. 15 of 30 seeds failed, two of them on objects that were never collected. | simulator | Each attempt starts at a higher term. The parent collects a discarded child's objects. |
| Sessions were reset around a cancelled split. The suspected cause is a discarded child's log start, counted as a loss. | simulator | An unlisted child's start is never a loss. |
| The next split deleted a replica that was only late for the previous switch. With one lost disk, the partition then had one copy. I had argued that one deletion is harmless. | simulator | The metadata lists the completed attempts. |
| A placement plan from before the split threw on the metadata leader. | simulator | The plan's check compares the counts. |
| A child that copied every 250 ms skipped forever behind a parent that compacted sooner. | simulator | It copies from the parent's previous entries. |
| Children that take turns never started: a deleted one kept its turn, and an unlisted index copy used up the slack. | simulator | Both are excluded. |
| All children started at once, and ticked every 10 ms. | `split` drill | Two load at a time on a node, on slack, and copy every 250 ms. These were measured only together. |

## Measurements

`bench/drills/run.py split`: three nodes on 6 cores, 9,000 events and 1,800 decisions with `write` a second, beside replays. No run had a violation or a refused write.

| build | split | seconds | slowest acknowledgment | decisions not fresh |
| --- | --- | --- | --- | --- |
| all children at once, two runs | 60 to 120 | 10-11 | 3.7 s | 10,600-12,000 |
| | 120 to 240 | 12-13 | 3.4-4.2 s | 14,800-15,900 |
| | 240 to 480 | 36-40 | 7.2-8.1 s | 57,000-68,000 |

`split-faults` passed once on that build. **Neither drill has been repeated since children take turns, so the aim of 1 s is unconfirmed at this load.**
The only later run had three nodes and the generator on 3 shared cores, at 15% of the load. It took 8 s from 24 to 48 partitions. The slowest acknowledgment
took 481 ms and 125 decisions were late, nearly all in the second after the copying began. During the switch itself, the figures were about 110 ms and 0.
