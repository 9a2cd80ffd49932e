# Connecting by URL did not wait for a node

**Found by** an independent tester (a model). `connect()` failed at once while its node restarted.

**Cause.** Each URL was fetched once.

**Fix.** Without an address to try, `connect()` repeats the fetch until `connectTimeout`. A TLS failure or a status below 500 still fails at once.

**Cost.** A wrong host or port fails only after that timeout.

**Test.** `FreshpipeClientTest.connectWaitsForTheNodeOfAUrlUntilItsTimeout`.
