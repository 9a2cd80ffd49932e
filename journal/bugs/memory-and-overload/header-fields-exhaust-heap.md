# Many short header fields exhausted the heap

Found by an independent tester (a model). 3,500 connections, each with a head of 3,000 fields, ended a node with 512 MiB.

A decoded field takes about 30 times its size, and the limit of 256 lines applied only before authentication. It now applies to every request.
That is a new limit for authenticated callers; the 16 KiB for headers is unchanged.

Test: `HttpSecurityTest.everyConnectionHasALimitOnHeaderLines`.
