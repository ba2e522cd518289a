# Still open: a reading gets no second disk over a link with late frames

**Found** by the fault search. With 30% of frames up to 20 s late, a reading is on one disk 42 s after it was accepted.

**Cause.** The only neighbour is the destination, so no choice of mirror matters. After the source restarts, meeting again takes 8 to 13 s. Then one missing frame held the lane for 15 s in the trace, since a link that has seen frames come late waits long before it takes one for lost.

**Fix.** None. The changes to mirrors left the same 13 timings of 30 failing. The mend belongs in the link's recovery of lost frames, and was not tried here.

**Test.** `experiments/open-cases/second-copy-late-on-a-slow-link.jsonl`. Its old timing had come to pass by chance, so it now has one that fails.

**Cost.** None.
