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

@@TABLE@@

Smile was chosen over CBOR because a repeated name costs it one byte. Positional arrays are smaller still, but reordering
two components would then swap stored values silently. Jackson inspects a type at its first use, which would stall the
event loop, so `RecordCodec` walks all types when the node starts.

The names are now the format, and a renamed component would read as its default. `RecordNamesTest` catches that.

## The feature level

Negotiating a version for each peer connection does not help with what is stored: a log entry or a segment that a new node
wrote reaches old nodes later. So there is one level for the cluster, in the metadata. Raising it automatically once all
nodes report it would end the chance to roll back just when the new release is first tested whole, so an operator does it.

A node may be rolled back while the level is being raised, or come back with an old disk. So each frame carries the
sender's level, and a node drops frames of a level that it does not support.

@@DRILL@@
