# Replay roofline

## Problem

Three replays at 100x live need 2.2 million record folds a second on a node, so about 150 ns a record if a third of a
core is to suffice. The first fold took 470 to 1,050 ns in the row store's own benchmark. It read one section of one
segment at a time, evaluated every expression, encoded an update, decoded it again, and decoded and encoded the whole
row for each run.

## Method

`io.freshpipe.core.serving.view.ReplayBenchmark` (the cli module's test classes) seals a workload's events into real segment
files and runs `BuildTask` on them, on one thread. It reports that thread's CPU time, which includes the kernel's share of
cold reads, and a checksum of 100,000 answers. The checksums were the same before and after, in every scenario.

| scenario | workload and arguments | records a row |
| --- | --- | --- |
| sparse | `kestrel.yaml`, 3,000,000 events, 60 partitions, 3 segments each, as in `freshpipe bench` | 4.7 |
| card-only | `card-only.yaml`, 4,000,000 events, 60 partitions, 3 segments each | 5.4 |
| dense | `kestrel.yaml` with 134 cards and 67 devices a node, 7,800,000 events, 1 partition, 450 segments | 19,400 |

The dense scenario has 650 events a card a day, and as many events of a card in each segment as full-size segments would.
Its files are 50 times too small, so it overstates their fixed cost. It says nothing about merchants.

The host is a 32-core AMD EPYC (Zen 5, 2.6 GHz) virtual machine with Temurin 25 and ZGC, **at a load average of 60 to
140**. Variants ran alternately, three times. Each figure is the best warm repetition in one JVM. Two identical
configurations differed by up to 20%, so smaller differences mean nothing. Measure again on an idle machine.

## Each change by itself

Nanoseconds a record, for the card view:

| variant | sparse | card-only | dense |
| --- | --- | --- | --- |
| first version | 496, 550, 567 | 332, 341, 364 | 469, 589, 529 |
| merge by key, skip by age, decode sections on demand; one record at a time | 471, 531, 403 | 297, 306, 355 | 266, 295, 271 |
| **chosen:** the same by column, with short runs appended and one open file for each segment | **312, 359, 309** | **232, 243, 214** | **186, 181, 208** |
| chosen, but no skipping of columns, operands and sections by age | 392, 426, 398 | 239, 228, 241 | 271, 230, 223 |
| chosen, but one segment at a time (its streams still merged) | 395, 421, 394 | not measured | 267, 287, 258 |
| chosen, but rows of up to 4 records are folded instead of appended | 427, 405, 435 | 296, 276, 314 | 171, 199, 176 |

In single runs, the device view went from 369 to 230 ns (sparse) and from 315 to 99 ns (dense), and the merchant view
from 336 to 154 ns (sparse). Slices take 250 to 350 µs at the median. A slice that reads from a cold disk takes longer.

## What failed

- **Building each row once gained almost nothing on sparse history** (the second row above). It was expected to be the
  main gain. But most rows there have a few records, and the first version never folded those: it appended them. Folding
  them cost as much as the merge saved, so they are appended again.
- **Tighter interpretation, one record at a time,** left a flat profile with no method of the fold above 6%. Only a loop for each
  column moved it. A generated class for each view was not built: bucket updates are now 9 to 11% of the time.
- **Huge pages** (64 MiB chunks with `glibc.malloc.hugetlb=1`): 300 and 349 ns against 296 and 303, and no gain for live
  updates. Whether the kernel supplied huge pages was not checked.

## Roofline

An estimate for the card view, at 2.6 GHz and 3 instructions a cycle:

| step | basis | sparse | dense |
| --- | --- | --- | --- |
| cold read | 34 bytes a record, since read-ahead takes whole files, at an assumed 2 GB/s in the kernel | 17 | 17 |
| decoding pages | time, offset, amount, country and flag, from segment-format.md | 18 | 18 |
| folding | about 80 instructions | 10 | 10 |
| merging, encoding and storing a row | one 100 ns cache miss and about 400 instructions | 32 | 1 |
| total, ns a record | | **77** | **46** |

The measured cost is four times that. The async-profiler samples divide as follows:

| share of the replay's CPU time | sparse | dense |
| --- | --- | --- |
| opening, reading and evicting files; indexes and buffers | 27% | 42% |
| decoding pages | 7% | 10% |
| folding, including decoding sections | 17% | 28% |
| encoding rows and appended updates | 14% | 6% |
| hashing keys and inserting rows | 14% | 3% |
| merging keys, projecting blocks and the rest | 21% | 11% |

No step dominates. Page decoding is near its estimate, while file access takes
about 80 ns instead of 17: these segments have 17,000 to 45,000 records, and each costs an open, several reads, an
eviction and new column arrays. The rest is per-row work, and threads that share their core and cache with others.

## A second pass

The dense scenario's small files hid what a production record costs, so a third scenario, *large files*, has the same
events in 15 segments of 1.2 million records, which is about what merging produces.

The 4-core AMD EPYC virtual machine changed its speed twofold within minutes, so alternating runs showed nothing. Instead
all variants ran at once, pinned to one CPU, and each reported its thread's CPU time. Pairs then differ alike in each round,
whatever the round's speed. Each figure is the median warm repetition of a round, in ns a record, for the card view.

| change, in order | sparse | large files |
| --- | --- | --- |
| before | 258, 266, 264 | 60, 67, 62 |
| [segment version 2](segment-format.md#version-2-an-encoding-for-each-kind-of-column) and [packed rows](row-store.md#the-third-version-bit-packing) | 247, 255, 262 | 53, 59, 56 |
| direct I/O for scans | 228, 247, 240 | 49, 59, 51 |
| one `addUpdates` loop for all accumulators, which takes a lambda | 234, 250, 242 | 50, 56, 50 |
| unpack bits without a range check for each value | 230, 243, 239 | 43, 51, 48 |

Appending rows of up to 8 records, not 4, took the sparse card view from 298 to 260 and from 328 to 300 on another host, and
the device view from 195 to 181. Those rows take 2% and 15% more until a sweep. A limit of 16 gained nothing further.

| all changes, in other rounds | sparse | dense | large files |
| --- | --- | --- | --- |
| before | 251, 327, 306 | 170, 164, 181 | 62, 71, 76 |
| after | **210, 271, 236** | **130, 126, 141** | **51, 57, 68** |
| roofline | 77 | 46 | 46 |

- With files of production size, the fold is within 1.1 to 1.5 times the roofline, and most of the dense scenario's gap
  was its files. Sparse history remains three times above it.
- Direct I/O gained less than file access's 27% suggested. It avoids readahead (8 MiB on this disk) and eviction, but each
  section still takes three reads. Duplicate lookups use it too.
- The shared loop costs nothing measurable, presumably since each subclass passes its own lambda, which can be inlined.

| share of the replay's CPU time, after | sparse | large files |
| --- | --- | --- |
| opening and reading files; indexes and buffers | 19% | 9% |
| decoding pages | 14% | 29% |
| folding | 16% | 50% |
| encoding rows and appended updates | 18% | 2% |
| hashing keys and inserting rows | 14% | 1% |
| merging keys, projecting blocks and the rest | 19% | 9% |

The sparse profile is flat: after the read calls (8%), no method has 4%. A row has under 5 records there, so the cost is
about 1 µs a row, spread over merging, encoding and inserting it.

## End to end

Before the second pass: `freshpipe bench --nodes 3 --replay-rate max --server-cpus 8-13`, on the overloaded 32-core host; replayed events a second,
each folded by three replicas. These are single runs. The checker found no violation in any of them.

| workload | admission | before | after | slowest replay, times live | decisions not fresh |
| --- | --- | --- | --- | --- | --- |
| `kestrel.yaml`, 20 s | `slack` | 887,000 | 886,000 | 27 to 28 | 174 to 52 |
| `kestrel.yaml`, 30 s | `priority` | 1,648,000 | 2,180,000 | 56 to 74 | 2,330 to 4,641 |
| the same, with a profiler | `priority` | 2,272,000 | 2,463,000 | 77 to 82 | 546 to 6,010 |
| `card-only.yaml`, 20 s | `slack` | 1,751,000 | 2,031,000 | 195 to 226 | 6 to 0 |
| `card-only.yaml`, 15 s | `priority` | 1,798,000 | 3,336,000 | 200 to 371 | 60 to 0 |

Runs with decisions that were not fresh do not count toward the targets, and no target is met here. Why more decisions
were late in both `priority` runs of `kestrel.yaml` is not known. The row store took the same time on the event loop
before and after, and the host's load was higher during the later version's runs.

The gain is mostly smaller than above. With `slack` admission, permits probably set the rate. And the log's
unsealed tail, which is folded in arrival order, took 43% of the replay's CPU time in a profile of the nodes: the
benchmark's history is so short that up to a third of it is unsealed when the run starts. With 30 days of real history
the tail is negligible. Sealing a large tail before a replay would remove it here too; that has not been tried.

## Folding on every replica against shipping a checkpoint

CPU time from the harness, in ms, for one copy of all partitions. Shipping is one fold, one write and two loads. Its
transfer was not measured; the last column assumes two copies at 185 MB/s, the nodes' disk speed.

| view | fold | write | load | checkpoint | every replica folds | shipping | transfer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| card, sparse | 1,030 | 369 | 220 | 18.1 MB | 3,090 | 1,839 | 196 |
| device, sparse | 622 | 346 | 165 | 12.1 MB | 1,866 | 1,298 | 131 |
| merchant, sparse | 232 | 104 | 39 | 2.3 MB | 696 | 414 | 25 |
| card-only | 854 | 687 | 290 | 34.3 MB | 2,562 | 2,121 | 371 |
| card, dense | 1,294 | 10 | 9 | 0.9 MB | 3,882 | 1,322 | 10 |
| device, dense | 699 | 4 | 2 | 0.1 MB | 2,097 | 707 | 1 |

Only the first row has checkpoints written in memory order; hash order took 516 ms there instead of 369.

- At the benchmark's density, shipping saves 17 to 40% of the CPU time, and transfers take some of that back. For
  `card-only.yaml` it is a tie. One partition is ready sooner if every replica folds, since nothing waits for a peer.
- At the production density, shipping costs a third, and its transfer is negligible. It also reads history once, not
  three times. **It wins clearly there.**

At the dense figures, a node with 23 billion card records and 21 billion device records needs about 100 minutes of one
core for these two views, and about 35 with shipping. Shipping has since been built: see [fold once](fold-once.md).

## Runs of one key, on dense history

A template of `bench seed` at 40% density (445 million records) was folded on one thread. Builds ran side by side on a
busy machine. The figures are CPU ns a record in the second pass, one for each trial. The kept builds wrote identical bases.

| build | card | device | merchant |
| --- | --- | --- | --- |
| before | 129, 142, 125 | 49, 51, 45 | 43, 45, 38 |
| no passes over absent extensions; repeated distinct values dropped before hashing (trial 1) | 122 | 46 | 39 |
| also a run's sums in registers, and no map lookup for the time column (trials 2 and 3) | 121, 111 | 42, 37 | 29, 27 |
| also 30 sections in a merge instead of 16 (trial 2; dropped) | 118 | 48 | 35 |

- We expected the wider merge to halve the sixth of the time that decodes and encodes rows. It gained nothing overall,
  probably because its blocks no longer fit the cache.
- A thin template overstates the cost: a card record took 190 ns at 10% density. The last 25 hours are never thinned,
  and feed all 20 features.
- Decoding pages is now a quarter of the time, and distinct counts a fifth. Offsets are decoded only because they predict
  event times.
