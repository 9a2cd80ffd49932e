# One flipped bit made every answer wrong

**Found by** an independent tester (a model). The lowest bit of a segment's last byte turned version 3 into 2. The node then took each
field from the previous column, 200 of 200 keys were wrong, and a replay spread that to all nodes.

**Cause.** No checksum covers the trailer, and a version 3 summary with one section also parses as version 2, with bytes left over.

**Fix.** The summary has a checksum. It must now fill its page exactly, and its last filter must end where it starts. That protects
existing files, which a new format version would not. Versions 1 and 2 are read alike, so a change between them is harmless. A manifest's
entry below version 3 is no longer trusted, since c74e9a4 may have cached a misread summary. Rows that c74e9a4 has already computed from such a
file cannot be recognized; `apply --rebuild` replaces them.

The first attempt refused every segment: `PageDecoder` returned a reader over its padded array, so bytes always remained.

**Cost.** Each start reads the footers of segments below version 3.

**Tests.** `HistoryRepairTest` flips each bit of the trailer, and tries all 256 version bytes.
