# Concurrent Python reads moved backward

**Found by** an independent tester (a model). With 16 tasks on one key, 1,024 of 20,428 `FRESH` results were below an earlier one.

**Cause.** The token covers only what had arrived when a call was sent, and nothing checked an answer on delivery.

**Fix.** `session.py` keeps the offsets that were delivered while a call is in progress. An overtaken result takes the features of an equal read, or is read again. An HTTP result names its `partition`, which with the key identifies a log across views.

**Cost.** A second request for an overtaken read that has no equal one. With nodes of 0.3.0, only results of the same view are compared.

**Test.** `test_sessions.py`: `test_overtaken_read_takes_the_result_of_an_equal_read` and `test_read_that_another_view_overtook_is_repeated`.
