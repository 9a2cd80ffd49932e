# An HTTP write dropped a gzip member

Found by an independent tester (a model). A body with a newline between two gzip members got a 200, with no results for the second
member's events. The JDK's `GZIPInputStream` ends silently at bytes that start no member. The node now uses Commons Compress, as `backfill`
does, and answers 400. The cost is that a body with trailing bytes is refused too. `HttpListenerTest` shows it.

The tester also noted that JSON Lines whose malformed first line starts with `[` get a 400. That stays: the manual says so for
an array that does not parse, nothing is applied, and reading a broken array as lines would apply a part of it.
