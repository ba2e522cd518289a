# A rule missed a fire at a post that was off

**Found by:** the tester of a pilot deployment, a model.

**How it showed:** A reading of 95 raised no alert at any post.

**Cause:** The post got its backlog before the rule, and judged each reading only on arrival.

**Fix:** A rule's fact already has its moment. A post that adopts one saves that, and judges its inbox again from then
on (`follow/readings.rs`).

**Test:** The script of this name.

**Cost and limits:** One pass over the inbox for each rule. Readings that the store has given up are not judged. The
history was no substitute, since it keeps 64 fields and no ids.
