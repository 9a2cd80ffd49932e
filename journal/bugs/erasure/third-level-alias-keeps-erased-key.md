# Before finalize-upgrade, the retry of a late event kept an erased key

**Found by** a review (a model), which ran the erasure tests at feature level 3 in the simulator. Release 0.3.0 passes this case, and no release has the bug.

**Symptom.** An event arrived after its key's erasure with an earlier time, and was retried with a new time. After the batch, the retry's alias under another entity still had the key.

**Cause.** That alias has a time after the erasure, so only the event's id covers it. A batch [collects such an id](backdated-resend-erases-later-event.md) only from feature level 4.
Release 0.3.0 stored the surrogate at once, whereas a leader now waited for the batch's request.

**Fix.** Before level 4, a leader stores the surrogate in the alias of any event that arrived after the erasure (`WriteAppender.selectAliasEraser`).

**Cost.** The alias of a later event's retry then has the surrogate before the batch too, as it already did afterwards. No view reads an alias.

**Tests.** `ThirdLevelErasureTest`; `scripts/mutate third-level-alias-gets-surrogate`.
