# WAL files

## Problem

Every acknowledgment waits for an fdatasync of the WAL, so its latency is the floor of write latency. Batches range from
one byte to about 64 MiB, hundreds of nodes may share a disk, and a full disk must not crash a node.

## Options

Sequential 10 kB writes, each synced; 1,000 writes a run, three runs in rotation. The host was a 32-core virtual machine
with ext4 and a load average of 18 from unrelated builds, so only the ratios mean much.

| option | p50 (µs) | p99 (µs) |
| --- | --- | --- |
| append to a growing file | 1275, 1102, 823 | 9193, 5673, 4239 |
| overwrite allocated blocks, on the calling thread (the floor) | 294, 321, 250 | 3224, 3083, 1698 |
| `DiskWal`, from `appendBatch` to the callback | 1184, 764, 503 | 9897, 5706, 3116 |

Overwriting alone gains 3.3-4.3x at the median, since the sync commits no metadata. `DiskWal` keeps only part of that:
its figure includes two thread hand-offs on a busy host, JIT warm-up, and the preparation of new files in the background.
These were not measured apart. With 1 MiB batches, one at a time, it wrote 233, 302 and 308 MiB/s.

## Decisions

These were reasoned, not measured.

- **Batches span files.** A file for each oversized batch would have to grow, which is the slow case and can fail on a
  full disk. With fragments, all files have one size, so any released file can be reused, and 4 MiB files keep a new node
  at 12 MiB.
- **A random salt for each use of a file.** The file number would also reject a recycled file's old fragments, but a
  producer can guess it, and could embed a valid fragment in an event.
- **Recovery erases what follows the end.** Otherwise new batches of the same size lead up to old intact ones, and these
  come back. Chaining checksums was rejected: an identical batch rewrites an identical link. Starting a new file was
  rejected since it needs free space.
- **A start marker.** Without it, a missing first file looks like a released one.
- **Writes are padded to a page,** so that finished files can leave the page cache with no read before the next write.
