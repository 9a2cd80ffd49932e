# An erasure missed a key across two chunks

**Found by** a review. An undecodable invalid record above 128 KiB kept a key that lay across a multiple of that size.

**Cause.** Each chunk is a record, and was searched alone. Its end also counted as a delimiter, so the start of a longer word could be overwritten.

**Fix.** A rewrite reads one record ahead, and `InvalidRecordEraser` searches each chunk with the edges of its neighbors. If a neighbor is in another segment or not adjacent, nothing can tell a part of a key from other bytes, since only the whole key's hash is known. The chunk's edge is then overwritten, unless the value was decoded: its key fields are then known, and it may be worth resending.

Storing an overlap with each chunk was rejected: the overlap has edges too, and earlier records lack it.

**Cost.** Such an edge loses up to 6 bytes for each byte of the longest erased key, also in a record without a key. A value of several chunks is now searched as binary from its first chunk on.

**Tests.** `ErasureTest#keyAcrossTwoChunksOfAnUndecodableValueIsMasked`, `InvalidRecordEraserTest#searchesAcrossTwoChunks` and `#overwritesTheEdgesOfAChunkWithoutItsNeighbors`.
