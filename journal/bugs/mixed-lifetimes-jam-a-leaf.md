# Mixed lifetimes jammed a leaf, and then exhausted its heap

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** After two hours of readings with two lifetimes out of earshot, a fire alert was refused, and 360 readings never got a report. After 330 pairs the leaf aborted at every start.

**Cause.** Each expired reading between two live ones added a range to three sets in one note of 1,500 bytes, and a sweep built those sets without a bound.

**Fix.** The books list only what is open, and a sweep finds what has expired. Every set has a limit. A receipt is taken as far as it fits, and asked for again. [The decision](../leaf-books-in-parts.md) has the options.

**Test.** `flash::mixed_lifetimes_are_each_reported_overdue_once_and_leave_room_for_an_alert`, the search from 21,000,000,000, this script and `mixed-lifetimes-exhaust-the-heap.py`.

**Still open,** both after a post's lost disk. In seed 21000101288, about 40 separate readings in doubt seem to use up the ranges, and later reports wait. In seed
21000100240, live readings that are newer than the loss are not delivered. A leaf ignores a question about more than 24 ranges, but to lift that did not mend it.

**Cost.** Reports of such a backlog come 40 gaps for each round trip. `Overdue` can come again after a reset, for a message that only time off has made overdue.
