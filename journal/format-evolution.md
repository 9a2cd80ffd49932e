# Formats that can evolve

**Problem.** Seven format versions were compared for equality, messages inside a frame had no length, and enum ordinals
were wire codes. One new field would have broken every client, and forced all nodes to restart together. No test pinned
any bytes.

## Client and peer messages

| option | verdict |
| --- | --- |
| Protocol Buffers | Not built. Released clients need today's bytes, so there would be two whole codecs. |
| A length, and fields appended in order | Not built. Each default must be written if a later field is, and two changes compete for a position. |
| A length, and tagged optional fields (chosen) | Version 1 is then the same message without the length and the tags, so serving it takes two branches. It costs one byte for a message under 128 bytes. |

A new error code names an old one, which is what an older client sees. An unknown request type fails alone.

## Control messages and metadata

These had about 650 lines of hand-written codecs, with each component listed three times. Now Jackson encodes the records.

| message | hand-written: bytes; encode and decode | Smile: bytes; encode and decode |
| --- | --- | --- |
| A report of 60 replicas and one replay | 1,477; 6 and 7 µs | 4,406; 44 and 75 µs |
| Metadata of 1,000 nodes and 20,000 partitions | 301,096; 3.3 and 3.5 ms | 897,659; 7.3 and 17 ms |

That is one run's thread CPU time on a busy machine, and the Smile side has a few more components. At 1,000 nodes the leader
takes 250 periodic reports a second, so about 1.1 MB/s and 0.02 of a core.

Smile was chosen over CBOR because a repeated name costs it one byte. Positional arrays are smaller still, but reordering
two components would then swap stored values silently. Jackson's first use of a type would stall the event loop.
Fetching each type's reader at start was not enough: the first report still took 75 ms to decode. So `RecordCodec` now
decodes and encodes a minimal value of each record, which leaves 11 ms.

The names are now the format, and a renamed component would read as its default. `RecordNamesTest` catches that.

## The feature level

Negotiating a version for each peer connection does not help with what is stored: a log entry or a segment that a new node
wrote reaches old nodes later. So there is one level for the cluster, in the metadata. Raising it automatically once all
nodes report it would end the chance to roll back just when the new release is first tested whole, so an operator does it.

A node may be rolled back while the level is being raised, or come back with an old disk. So each frame carries the
sender's level, and a node drops frames of a level that it does not support.

## What the tests found

- `ROLLING_UPGRADE` failed in 14 of 40 seeds at first. A node was ready before the metadata had its new range of levels, so
  finalizing gave the wrong answer. Readiness now waits for that.
- In the `upgrade` drill, a build that was rolled back too late took the newer metadata file for a damaged one, and ran on.
  An intact file of an unknown format now stops the node.

The drill makes ten restarts between two builds, at 9,000 events and 1,800 decisions a second. On a machine with 32 cores
and a load average of 51 to 86, it had no violation and no refused write, and the longest gap between acknowledgments was
416 ms. But 1,607 of 432,125 decisions were late, so it **failed** its check that every decision is fresh. None was stale
or refused. They came in about ten bursts. None was at a node's exit, most were while one was down or had just started,
and one, of 214, was 22 s after the last restart. So the run cannot tell the upgrade's effect from the machine's.

A second run, on a later build at a load average of 23 to 44, also **failed**: 329 of 430,589 decisions were late, with no
violation and no refused write. Its nine restarts of the upgrade, the rollback and the second upgrade had none. 321 came in
the second after the tenth stop, which followed the previous node's readiness at once. That node had served for 6 s, and took
all 20 of the stopping node's leaderships, and others by `PREFERRED_LEADER` and `FASTER_LINK`. Its event loop then stalled three
times for over 100 ms, twice in the read path, which was probably not compiled yet. So `/readyz` comes too early for a node to
replace a peer. Not tried: handing leaderships to the peer that has run longer, and warming up the read path before readiness.

A third run, on a quiet machine with the nodes on 6 cores, **failed** with 15 late decisions of 432,313. All were in one second,
while one node restarted and another had been up for 6 s. The drill's other checks passed.
