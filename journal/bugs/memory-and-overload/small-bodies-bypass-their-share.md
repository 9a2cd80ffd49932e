# Small HTTP bodies bypassed their share

Found by an independent tester (a model), by reading. A body of up to 32 KiB was always admitted, so 4,096 connections could hold 128 MiB of a heap of 256 MiB.

Small bodies now get 503 once the total is a quarter above the share. Another quarter is divided among the connections, so slow uploads cannot refuse an
ordinary read. Lowering the size of a small body was rejected: large uploads would then refuse live writes of 20 KB.

Cost: with over 1,280 unfinished bodies of 32 KiB on the smallest heap, a further body over 2 KiB gets 503.

Test: `RequestBodyTest`. The crash was not tried on real processes.
