# Half an emoji halted the nodes

**Found by** an independent tester (a model). A Kafka value that was cut inside an emoji halted two of three nodes, and again after each
restart. A dry run did the same, with a syntax error 20 characters before an emoji, or with the YAML escape `\UFFFFFFFF`.

**Cause.** Error messages quote users' text. Smile refuses an unpaired surrogate, and `RecordCodec` runs on the event loop. Separately,
any exception of a compiler other than `PipelineException` halted the worker, and the command's resend then halted the next leader.

**Fix.**

- `RecordCodec` writes `?` for an unpaired surrogate in every string value. That covers rejection reasons, client ids and command results.
  A rejected record's value is bytes, and is unchanged.
- A definition with an unpaired surrogate, or an escape that is no code point, is an error with its line. Quotes are cut between code points.
- `CompilationTask` turns any failure of a compiler into the task's failure. A command commits it as its result. A stored group that does
  not compile fails its version, and a stored derived feature that does not compile has its version's reads refused.

Another independent tester (a model) found a further trigger: JSqlParser throws `ClassCastException` for `amount (+) (+) - 1`, and skips a
single `(+)`. Both are now syntax errors.

A catch around the event loop was not tried: it would continue with partly changed Raft state.

**Cost.** One more copy of each string in a control message; not measured.

**Tests.** `MalformedTextTest`, which also edits a valid file at random, and `CommandFailureTest`.

**Upgrade from the crash loop.** On release c74e9a4, two nodes had halted four times each. They started on this build while kcat sent the record again, and all 5,000 acknowledged events were read.
Each key's count was right, and no node exited.
