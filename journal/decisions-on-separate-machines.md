# Decisions with `write` on separate machines

## The question

On [the paced cluster](paced-cluster.md#decisions-with-write), 29% of decisions with `write` were late. One machine has neither the transit times nor the stalls that cause it.

1. Which waits make up a decision's 51 to 68 ms, and why are a third of the late ones refused?
2. What does each change to that chain gain, on the same twelve two-core machines?
3. Do twelve eight-core machines hold 415,000 events and 83,000 such decisions a second? If not, what gives way?
4. Does the result hold on 100 machines, with promotions and faults?
