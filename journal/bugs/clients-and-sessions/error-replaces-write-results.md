# An error replaced the results of stored events

**Found by** an independent tester (a model), and by a review. **Fixed.**

While one client left 48 large answers unread, other producers' batches were stored and answered with 503, without results. A decision whose answer found no memory got 400 or 503 without its write's result.

**Cause.** Both limits applied after the write, and replaced the whole response. Nothing closed the connections that held the memory.

**Fix.** A response that reports a write is never replaced. `UnsentResponses` makes room by closing the connections that hold the memory, oldest first. A decision that cannot be encoded keeps its write's result, and has `REFUSED` reads.

**Cost.** While that memory is full, a client that needs over 10 s to read one response can lose its connection.

**Test.** `UnsentResponsesTest`, and the tests of answers in `ContextHeapTest`.
