# The Python client dropped the cause of a stale result

Found by an independent tester (a model): a `STALE` result had no `error`, so a silent source was not named. The HTTP answer calls that
text `warning`, and the client read only `error`. It now reads both, at no cost. Test: `test_reports_the_cause_of_a_stale_result`.
