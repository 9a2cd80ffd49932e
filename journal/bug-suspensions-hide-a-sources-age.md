# Consecutive suspensions hid a source's age

A review asked whether [the sum of two clocks](sum-of-two-clocks.md) covers declared sources. It did not: the sum starts at the partition's proof, and a
barrier is older. The simulator cut three nodes from each other, and suspended each in turn for 700 ms with both clocks stopped. Every clock lost the same
time, so none detected a loss. After the next proof, a source that was 2,401 ms behind was `FRESH` with a bound of 1,723 ms.

| option | verdict |
| --- | --- |
| Sum two clocks since the barrier. | Not built. It is always true, but doubles every source's age, so a source that is 1.1 s behind would go stale. |
| Discard claims and barriers after a time with no contact. | Not built. One pause would void all barriers of a lagging source. |
| Sum two clocks only over times with no contact. | Chosen (`ContactGaps`). It costs nothing while frames arrive. |

Gaps under 300 ms are not counted, since an idle link carries a frame every 250 ms. Equal, shorter suspensions of all machines therefore still lower the age:
`SourceReportsTest` has the expected failure. No threshold removes that, because such suspensions look like clocks that all run slowly.

**Also open: long suspensions of two machines.** An independent tester (a model) suspended node A for 3.5 s, and then node B, and delayed C's frames to B for 0.5 s more.
Answers were `FRESH` with bounds of 0.3 to 0.6 s for a barrier that was 3.4 to 3.9 s old, and the error persisted. The suspected cause is that the two losses cancel in
`SuspensionDetector`, and that B repeats its claim to A before `ContactGaps` has counted 300 ms. A candidate fix counts a returning peer's elapsed time as a possible
loss at once, until a frame from a peer with no gap refutes it.
A directed simulation with a cut link and one report did not reproduce it, in any order of the three nodes.
