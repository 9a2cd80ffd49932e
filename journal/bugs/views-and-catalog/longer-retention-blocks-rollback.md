# After a longer retention, a dropped version's text was refused

**Found by** an independent tester (a model).

**Symptom.** The unchanged text of a version with a filtered, windowless `last` "was dropped with another definition".

**Cause.** That feature's window is the retention, and a dropped version leaves only a hash.

**Fix.** If the hash differs, the text is compiled under the streams' former retentions, in up to 256 combinations. The version returns with its original window. There is no format change.

**Test.** `RetentionChangeTest.droppedVersionReturnsWithTheWindowOfItsRetention`.
