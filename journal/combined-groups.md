# Combined groups

**Problem.** An independent tester (a model) put the same 200 card features in one view, and in 100. The second layout took 424 MB of rows against 16. Each view's group has its own
key node, index slot and update for every key, about 70 bytes, while one update for all 200 features takes 30. Every replica also projected and appended each event 100 times.

| option | assessment |
| --- | --- |
| One chain of raw records for all groups of an entity | A write would cost the same for any number of views, but every read would project its 17 records again, and bases would stay separate. Not built. |
| One group for the views of one `apply` | It saves 99 replays too. But pausing, capping, cancelling or failing one version would affect the others, and views that are added one by one stay separate. Not built. |
| **A [regrouping](regrouping.md) with sources in many groups** | Chosen. Nodes already build and switch to whatever group the catalog names, so only the plan is new. It costs one more replay. |

## Limits of a combination

- **At least eight groups.** A read of one view folds every feature of its group. With few views that would cost more than the appends that it saves. Eight was chosen, not tuned.
- **Equal entity, `group_by` and streams,** so that the rows have the same keys, and dropping a stream's last view frees the stream.
- **A bounded row.** An oversized row refuses the reads of all its views. So a feature with a fine resolution, a `top_k`, a `quantile` or many strings keeps its view separate, and a group has at most 32 sketches or 256 features.
- **Feature level 5.** Release 0.4.0 discards a regrouping unless each version uses all of its sources or none.

## Result

One run of the tester's script, with three nodes on four CPUs and the client on two.

| | one view | 100 views, 0.4.0 | 100 views, combined |
| --- | --- | --- | --- |
| a node's rows, MB | 16 | 424 | **21** |
| timely at 600 decisions a second | 99.7% | | 82% |
| timely at 1,800 | 100% | under 1% | 0% |

**A decision still costs one read for each view.** At 1,800 decisions a second, the client's one thread could not send 185,000 reads a second, and the nodes took 0.94 core.
A node evaluates the shared row about three times for a decision, and `RepeatedRead` copies it for the other views. The next step was [one request for all views of a key](shared-reads.md).
