# One table of heap shares

A review added up the heap's limits: 103% of 400 MiB, 112% of 1 GiB, and 108% of an 8 GiB machine's default heap. [Four fixes](bugs/memory-and-overload/heap-shares-exceed-heap.md)
had each added a formula by which some limits yield to others, but none had made the minimums fit.

## Options

| option | result |
| --- | --- |
| Fixed shares that sum to 75% | Not built. By calculation, ids would get 20% of that default heap instead of 38%, and a request 3% instead of 33%. |
| One pool, in order of arrival | Not built. A throttled replay could hold the bytes that ids need, and so refuse live writes. |
| Minimums, and one pool with a fixed order | Chosen. |

`HeapShare` lists a minimum and a maximum for each user. The minimums take 55% of the default heap and 70% of 400 MiB. The rest of 90% is borrowed:
by ids first, then by the indexes of chains and the two caches, and then by work. The sum now includes chain indexes, unsent responses and
features that await encoding, which the earlier test left out.

While ids grow, which takes 2 minutes, work can hold bytes that they take too. Only replays hold theirs for long, and
`HeapShareSumTest` shows that such a loan fits in the last 10%. So do folds of maximal rows. Both together, with every other share full, do not, so the loan is then [recalled](bugs/memory-and-overload/loans-exceed-full-heap.md).

Each follower may store one resend beyond its memory limit, if a quorum needs it. All of a node's followers now share 1% for that. The one that
fills it may finish, since incomplete resends of many partitions would commit nothing and free nothing.

## Recalling resident data

At first no loan was recalled, so a large request failed for as long as caches or a backfill's ids held the heap. Now a request that does not fit
publishes its size. The caches evict, chains merge, and a backfill stops while its ids are sealed and swept. Stopping the backfill alone freed
nothing in the simulator, since an id stays until its record is sealed. A sweep takes 8 s, so that case can cost the producer one resend.

The recall ends when the request starts. A recall that lasted until its end would keep a large backfill request from storing its own ids.
The ids of the last 2 minutes of live events cannot be released. Slowing all writes until they expire, for one request, was rejected.

## Costs, by calculation

| limit, MiB | 400 MiB before | now | 2,457 MiB before | now |
| --- | --- | --- | --- | --- |
| Ids, which limit the event rate | 109 | 79 | 932 | 868 |
| Unsealed entries | 54 | 36 | 466 | 221 |
| One decoded request | 133 | 91 | 819 | 819 |
| One fold | 25 | 20 | 154 | 123 |

The size limit of a row is unchanged.

## Heaps under 270 MiB

There, 79 MiB of fixed minimums made the shares take up to 102% of the heap. Refusing such heaps would have stopped nodes that 0.3.0 ran with `-Xmx256m`.
Instead, the minimums that hold no maximal row, request or answer shrink until the sum is 90%: by 37% at 192 MiB, and by 4% at 256 MiB. The ids' share and the size limit of a row are unchanged.
`HeapShareSumTest` now runs with both sizes.
