# Training sets

## Problem

Nothing could leave the cluster. An offline reimplementation differed from the served context in 71% of decisions. Segments are sorted by key and offset,
so folding a key's records and answering on the way gives the served values. Three things stood in the way:

- A partition has hundreds of segments on day 35, and an open one takes about 1 MB, so they cannot all be merged at once.
- Imported events need the order of event time, which no segment has.
- One event has a record in a different partition for each key.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| How is a key's history read? | In chunks: all records of a range of keys and a range of ranks, copied into a bounded buffer. A rank is an offset or an event time, so one reader serves both orders. The range's rows stay encoded between chunks. | A merge of all segments takes gigabytes. An external sort writes to the nodes' disks. Replay's block fold is several times faster for each record, but cannot reorder. |
| How does a job resume? | A position maps ranges of keys to ranks. It names no segment, so any replica continues from it, by folding the unfinished range again. | A row count differs between replicas, whose segments differ. A stateless page would fold a busy key again for each page. |
| Where do jobs live? | In the command, which commits rows and positions together. Nodes keep only a cursor. | A job in the metadata needs storage for its output, and a second way to fetch it. |
| Who joins, sorts and writes? | DuckDB, in the command. It also reads the labels with their types. It adds 77 MB to the package. | A join, a sort with spill files, three writers and a typed reader of our own. Not built; it would be faster. |
| How does a client wait? | It polls, and the node computes one page ahead. | A held request looks like a dead node while there is no slack. |
| A formula in a CSV cell? | The output is refused. | A leading quote changes the value that is trained on or imported again. |

## Wrong guesses

- A section's `purgedBeforeTime` seemed to say that retention had removed records. Every merge set it, so each empty windowless `last` would have been incomplete. It is now set only if a record had expired.
- The client's catalog seemed to have each feature's function. It sent the three newest as `count`, so their columns got the wrong type.
- A chunk that lowered its end key left later keys' rows in memory, and evicting those raised the end again. The property test, with buffers from 500 bytes, found it at once.

## Check

The `training` drill ran once, on two CPUs: 1 million decisions with late and future-dated events, 27 faults and a promotion. A node and the command were killed during the job.
Each event had one row, and all 2,994,828 `before_write` results equalled their rows, bit for bit.

## Cost

One million imported payments of `kestrel.yaml`, with all three views. Each figure is one profiled run on a busy machine, in µs of CPU for each row.

| step | nodes' scans | command |
| --- | --- | --- |
| First version, with the command on C1 | | 87 |
| The command on C2 | 30 | 83, of which lists took 11, commits 21 and the JIT compiler 10 |
| Lists stored as JSON text, and no compression in the job's file | 32 | 86, on twice the CPUs: threads spun for 14 while another ran their `COMMIT` |

With one DuckDB thread during the scans, one run on a quiet machine reached 61,000 rows/s, against a target of 200,000. [Later work](training-set-rate.md) replaced the job's tables.

## An event with two first keys

An independent tester (a model) found that an event got two rows if a resend added its first key, since each copy is judged by its own null fields. No node has both
copies, so the command drops a row whose values are all in the same event's row under another entity. Conflicting copies stay, since an import needs both.

## Labels from the future

An independent tester (a model) wrote a label today, dated at its payment, and it entered the rows of imported payments from before its arrival. The import pass ordered every record by event time.
It now orders a live record by the later of that and its acceptance. The property test compares both orders with a recomputation.

- **Which segments does a chunk need?** A segment's last log append time bounds its delays, but for a rekey or an initial load it is days after the events, so each chunk would read all earlier segments. The reader learns the delays instead: it always meets a record at its event time first.
- **A rekey's copies** had one rounded time, so that they share entries. A copy that was over a minute late now keeps its own. At first nothing marked which kind a copy is, so times that could be the rounded one counted as imported, which leaked the labels of an interval as long as the rekey. Now only rounded times are whole seconds, and the key records that all of its copies follow that rule. A mark in the order cap was rejected, since segments store a cap only for capped records.
- **Cost,** in one run each on 3 CPUs, with 500,000 imported and 200,000 late live events: a training set took 5.2 to 7.6 s, against 7.8 to 10.3 s in 0.4.0. The rekey took 13.7 s against 10.2 s, and the training set by the new key 10.3 s against 9.7 s.

## A new column on old rows

A new windowless `last` ignores expired events, and was null beside older columns, with no mark. Marking every null beside a non-null older column would also mark recent events that lack the field.
So `ExpiredValueCheck` reads the time of the older value. Only versions with such a pair pay for it, and only for a null.
