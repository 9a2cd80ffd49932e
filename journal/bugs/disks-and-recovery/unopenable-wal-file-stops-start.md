# A WAL file or `identity` that could not be opened stopped the start

**Found by** an independent tester (a model), with a link to itself in place of the file.

| file | outcome |
| --- | --- |
| A released WAL file | Fixed. Recycling it failed on its size. It holds nothing, so it is deleted. |
| A WAL file in use, the next one, or `wal/start` | The node still stops, with an error that names the file. An I/O error can be transient and affect several nodes, and recovery erases all that follows damage. Treating the two alike could lose acknowledged events on all replicas. |
| `identity` | The node still stops. Nothing else shows that the directory is this node's. |

The runbook gives the remedy: repair the file, or empty the directory.

**Tests.** `DiskWalTest#startsWithASpareFileThatCannotBeOpened` and `#discardsNothingIfAFileInUseCannotBeOpened`.
