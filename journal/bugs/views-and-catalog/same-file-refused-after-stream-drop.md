# The same pipeline file was refused after its stream was dropped

**Found by** an independent tester (a model).

**Symptom.** After `drop --all` and `drop --stream`, `apply` reported "another definition".

**Cause.** The hash that reserves a version number includes stream ids, and a recreated stream has a new id.

**Fix.** From feature level 2, a drop also reserves a hash of the streams' names and field types, and either hash may match. The previous
release requires all reservations to match, so level 1 writes only one.

**Cost.** Two reservations for each dropped version. A version dropped at level 1 still needs a new number on a recreated stream.

**Test.** `VersionRulesTest#droppedVersionNumberKeepsItsDefinitionOnARecreatedStream`.
