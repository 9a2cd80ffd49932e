# A forked process broke its parent's connections

**Found by** an independent tester (a model). After a worker had closed its inherited `AsyncClient`, the parent's decisions got no answer.

**Cause.** Closing a transport removes it from the epoll instance that both processes share.

**Fix.** A fork handler moves the inherited connections to a list that is never closed.

**Cost.** A child keeps those descriptors open.

**Test.** `test_sessions.py`: `test_forked_process_leaves_its_parents_connections_usable`.
