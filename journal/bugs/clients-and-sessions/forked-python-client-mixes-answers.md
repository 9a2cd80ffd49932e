# A forked Python client returned another key's answer

Found by an independent tester (a model). After one read and a `fork`, up to 14 of 800 `FRESH` decisions had another worker's card.
The workers shared the inherited socket, and read each other's replies.

A connection now records its process id, and another process opens a new one. It does not close the inherited one, whose locks
a thread of the parent may have held. The cost is one `getpid` for each request.

Test: `test_forked_process_opens_its_own_connection`.
