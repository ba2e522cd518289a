# A node that sent little gave no health

- **Found by** the tester of the console, a model.
- **How it showed.** `embermesh health battery=71` had not shown after 10 minutes. The first answer was only to reword the manual.
- **Cause.** Any reading put off the next checkup, even if readings were too few to earn the figures. So they could take days, and not the 20 minutes
  that were documented.
- **Fix.** Only a reading that carried the figures puts it off. A gauge with a new name gets a checkup of its own within 5 minutes.
- **Test.** In `crates/lab/tests/promises/posts.rs`: `a_node_that_sends_little…`.
- **Cost.** A node that sends little costs as much as one that sends nothing. A new name costs one checkup, at most every 5 minutes.
