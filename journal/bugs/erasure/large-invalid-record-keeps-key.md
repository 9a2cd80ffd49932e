# Large invalid records and overlong key fields kept an erased key

**Found by** an independent tester (a model). After `COMPLETE`, `freshpipe rejected` showed the key in an unknown property of a 140 kB value, and in a key field that was refused for its length. 0.3.0 masked both.

**Cause.** For a value above 128 KiB, the node records only the stream's own properties, and the eraser searched no bytes for an entity whose key field was among them. A string above 1,024 bytes counted as another key, although no key is that long.

**Fix.** Such a value is also masked like an undecoded one: its first chunk is parsed, and the rest is searched for whole words. An overlong key field is searched like any other refused value.

**Cost.** A batch searches those values. After the first 128 KiB, and in binary values of that size, it cannot tell the stream's fields from unknown ones, so it overwrites a word in them that equals a key.

**Tests.** `InvalidRecordEraserTest#largeValueWithRecordedPropertiesLosesTheKeysOfUnknownProperties` and `keyFieldAboveTheLengthLimitIsSearched`.
