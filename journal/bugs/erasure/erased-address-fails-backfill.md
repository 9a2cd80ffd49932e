# An erased address failed `backfill` beside a node of the previous release

**Found by** a review. Such a node lists [an erased address](../backup-and-restore/rehearsal-writes-to-original.md) as an empty line of `/v1/bootstrap`, which the
command passed to the client as an address. It now skips empty lines, as the Java client does.

**Tests.** `ErasedAddressTest`, and `BootstrapAddressesTest` for the node's own filter.
