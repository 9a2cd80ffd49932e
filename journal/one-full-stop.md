# Release 0.3.0 refuses earlier programs

**Problem.** Several wrong answers existed only beside an earlier node or client, and each fix needed a second path for them.

**Decision.** One upgrade with a full stop. Disk readers stay; feature levels and optional fields stay for later releases.

| choice | reason |
| --- | --- |
| The metadata's constructor raises a stored level to 3. | Cached metadata, snapshots and replayed deltas all pass it, so nodes agree with no log entry. A committed raise would need level 1 to work until it commits. |
| A client is refused in its own protocol version. | A released client replaces the node's message if the reply has another version. |
| `identity` gets version 2 before anything else is written. | Every release compares that line exactly. The metadata's level would protect a node only once it had stored new metadata. |
| The bytes of released messages are no longer fixtures. | No released program is a peer. The first release that runs beside 0.3.0 needs new ones. |
