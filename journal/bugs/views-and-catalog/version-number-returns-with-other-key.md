# A dropped version number returned with another key field

**Found by** an independent tester (a model), from the code, and reproduced with a test. After a view and its stream were dropped, the same version number was
accepted on a stream whose entity had another key field. The number then named other values.

**Cause.** The [hash that survives a recreated stream](same-file-refused-after-stream-drop.md) covered only the stream's name and field types.

**Fix.** It also covers the key field of the view's entity, `event_id_field` and `event_time_field`. That hash is unreleased, so this costs nothing.

**Test.** `VersionRulesTest#droppedVersionNumberKeepsTheRolesOfItsFields`.
