# A forked Python client waited for its parent's lock

Found by an independent tester (a model).

A child that was forked during another thread's call hung in its first call, whatever its `timeout_ms`. It inherited the client's lock
in the held state, without the thread that would release it.

The client now keeps one lock for each process id. `dict.setdefault` is atomic, so two threads of a child get the same lock.

Cost: one `getpid` and one lock allocation in each call.

Test: `test_forked_process_does_not_wait_for_a_call_of_its_parent`.
