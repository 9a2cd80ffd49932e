# After the restore of a cold copy, a topic was read without a later field

**Found by** an independent tester (a model). A stream got a field after a cold copy. The restored nodes read its topic as they started, before any `apply` was possible, so a `FRESH` answer had 0 of 50 values. A resend was a `DUPLICATE`. 0.3.0 does the same.

**Cause.** Only a restore from an object store recorded [later changes](restored-later-topic-is-not-held.md). A cold copy has no later catalog, and was treated as if nothing had changed.

**Fix.** The metadata version that opens the history after a marked restore records an unknown change for each stream that reads a topic. Its readers wait until `accept-loss`.
A node that lacks that version waits too. An `apply` does not end the wait, since it may be the first of several.

**Cost.** Each cold restore needs one `accept-loss` for each stream with a topic. `PostBackupChanges` has a new component, which is written from feature level 4: in a mixed cluster, a leader of 0.3.0 would lack the entry, and could never remove it from its peers.

**A later topic.** The tester also repeated a `start: latest` on a stream that has no topic in the copy. It skipped the records since the first `apply`, and the view was `FRESH` without them.
The cluster cannot tell a repeated `apply` from a first one. So while the restore pauses expiry, which is the time for repeating changes, any new `start: latest` is [reported](restored-later-topic-loss-is-unreported.md) until `accept-loss`.
After that pause, or if the copy has no stream, the setting means only what it says.

**Defects of those fixes,** found by an independent tester (a model).

- A topic with `start: earliest` that was applied again was read before the next `apply` added a field. Every topic that starts during the pause is now held, which costs an `accept-loss` for a really new one too.
- The removal of a held topic left fresh views without its unread records. It is now reported.
- After a restore under 0.3.0, however old, the pause begins at `finalize-upgrade`, so a `start: latest` got a false report. The restore now records that it holds topics (`RetentionSuspension.holdsTopics`).

**Test.** `ColdCopyTopicTest`.
