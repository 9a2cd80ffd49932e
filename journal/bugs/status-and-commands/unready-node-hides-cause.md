# An unready node did not name the cause

**Found by** independent testers (models).

| situation | it said | it now says | test |
| --- | --- | --- | --- |
| A start on a full disk | `the replica is building its views` | Also that free disk space is down to the reserve, or which limit the log has reached. Exhausted inodes show only once the WAL cannot allocate a file. | `ResourceShortageTest.nodeThatStartsOnAFullDiskNamesIt` |
| A new node has no link to the metadata leader | `the node has not yet heard from the cluster` | The leader's id. | `BlockedMoveTest.newNodeNamesTheMetadataLeaderThatItCannotReach` |

The new node still does not join, as in c74e9a4. A relay could register it, but its moves would then [wait for the same link](../consensus-and-membership/drain-waits-for-cut-link.md).

## Not a bug: one offer blocks a moved cluster's

In `FirstMetadataRule`, one unconfirmed offer from the seed addresses blocks a confirmed offer of other addresses. To the empty node, that is the state of an original with two nodes down
beside a restored copy, which it must not join. The wait ends once that peer offers the moved cluster's metadata, or after a start with the new `seeds`.
`FirstMetadataRuleTest` pins this.
