# The checker of `bench` delayed its own clients

**Found by** a developer (a model), in a run on three saturated CPUs.

**Symptom.** The run reported 671,209 refused writes, with the generator up to 19 s late.

**Cause.** By reading: the checker has idle priority. It held the lock of its queue while it was descheduled, and the queue filled.
Either blocked the clients' threads.

**Fix.** Submitters share no lock with the checker. Once the queue is a quarter full, a thread of normal priority takes the checks over
until it is empty.

**Cost.** On saturated CPUs, checks then compete with the load.

**Test.** `RecorderTest`; `scripts/mutate bench-tools`. It covers the full queue, but not the lock.
