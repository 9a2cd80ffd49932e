# One damaged file kept its node out of service

**Found by** independent testers (models).

| file | cause | fix | test |
| --- | --- | --- | --- |
| A base whose opening fails with `EIO` | Every failure to open was retried as transient. | `DiskFileStore` tells an inode's errors from the process's. Such a base is replaced, since it can be recomputed. Missing permissions and descriptors are still retried. | `RowStoreFaultTest.baseThatCannotBeOpenedIsReplaced` |
| A segment whose `stat` fails | The whole listing failed. | It is listed with size 0, and so treated as unreadable and copied from a peer. Such a base is skipped. | `DamagedInodeTest` |
| `founding` with a flipped bit | It had no checksum, so the node and its peers refused each other. | A checksum in a separate file, since c74e9a4 compares all of `founding`. A damaged one is ignored, as on an emptied node. An earlier release's file gets its checksum at the first start. | `FoundingFileTest` |
| Metadata of zeros | A length of 0 passed its checksum. | It counts as damage. | `UnreadableMetadataCacheTest` |

A review also noted that one failed read of the free space halted the node. It now keeps the previous sample; that has no test.

At first only random reads classified an inode's errors, so a damaged inode of the metadata stopped the start. An independent tester (a model) found that.
