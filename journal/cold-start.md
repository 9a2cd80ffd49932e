# Warming up before ready

## Problem

On 100 cold machines that met the full load at once, 59, 27 and 9% of the decisions of the first three 10 s were late. Twelve machines whose load rose over a minute showed nothing of it, so the cause is code that is not yet compiled.

## Change

The first successful readiness check of a node without live writes starts `ReadWarmUp`. It reads keys of the node's own bases through the client port, with TLS, so sockets, codecs, proofs and features all run.
The node is ready once its bases are in memory, 20,000 decisions have ended and the compilers are mostly idle, or after 40 s.

Three nodes shared six CPUs, of which real-time processes took 45%. They had day-35 rows of 15% of the keys, and a cold generator sent the nominal load at once. Each figure is one run of 25 s, with 45,000 decisions.

| | late decisions | slowest acknowledgment, s | warm-up, s |
| --- | --- | --- | --- |
| without | 7,074; 8,919; 13,822 | 3.4; 3.9; 4.6 | |
| with | 2,825; 2,777 | 1.8; 1.9 | 31 to 33 |

The runs were not alternated, and the machine had other load. A fourth run without it had 35,549 late decisions, at a load average of 160. With the warm-up, 99% of the late decisions were in the first 5 s.
The runs without it had their seeded versions `REPLAYING` at first, except that fourth one. It has not run on separate machines.

## What failed

The first runs showed no warm-up at all. A seeded cluster's first versions were `REPLAYING`, so its nodes were ready before they had opened a base, and seemed to have too few rows. They are now `READY`, as after a real full stop.

## Not built

The write path is still cold, and so is the generator.

| option | why not |
| --- | --- |
| Write to an internal stream | Its records would be in every partition's offsets, history and backups. |
| Resend stored events | One that is not found as a duplicate would count twice. |
| A scratch cluster within the process | It would cover every path. But a node's threads and ports last as long as its process. |
