# Python decisions lost their positions for a nested or converted key

**Found by** an independent tester (a model), in the fix of [a position after a higher offset](position-below-concurrent-result.md).

**Symptom.** With 20 concurrent decisions on a card in `{"card": {"id": "c-1"}}`, 287 of 800 results were not `before_write`.

**Cause.** A result waits for the unanswered decisions that may have its key. The client took those keys from `str()` of the event's top-level values. It missed nested values, and each spelling that the encoder or a node converts, such as an enum, or `"007"` and `7.0` for a `long` field.
The session also tracked reads of `"007"` and `"7"` separately, so one could be delivered below the other.

**Fix.** `keys.py` takes the keys from the event's JSON, at any depth, and normalizes numbers as a `long` field does. The client has no catalog, and those may be distinct `string` keys. So it compares two spellings only within one partition, where offsets are always comparable.

**Cost.** Each decision's event is encoded and decoded once more.

**Tests.** The three tests of spellings in `test_sessions.py`.
