# An erased key stayed in a value that its string field refuses

**Found by** an independent tester (a model). `"card_id": 4111111111111111.0` made a record invalid, and was still there after the erasure. Release 0.3.0 masked it.

**Cause.** Only in a `long` field did a refused value count as a possible spelling of the key. In a `string` field, every value counted as another key.

**Fix.** A fractional number, an unpaired surrogate and a string without its closing quotation mark are searched too. A number that equals the key, such as `4.711e3`, is masked at once.

**Cost.** None.

**Test.** `InvalidRecordEraserTest#masksKeyFieldsAndWholeWordsOutsideTheFields`.
