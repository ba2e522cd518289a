# New credentials made a node that had met nobody forget its time off

**Found by** the tester of the operator's tools, a model.

**Showed as** a task of ten minutes that ran ten hours later, with every clock right. Its issuer had met nobody, and was given new credentials while it was off.

**Cause.** Such a node [believes a long gap](late-before-a-first-meeting.md) only if its clock showed a date after its credentials were written. It took that date from the present file.

**Fix.** The first start is judged once. If its clock was too early, the credentials' date is stored (note 64). Otherwise the date of that start stands in for it.

Storing the date on every new disk was tried first. That took room that a test of small stores does not allow, and moved the records under a damage seed (3000000008), which then counted as a lost disk.

**Test.** `ages::only_the_credentials_of_a_first_start_can_show_that_its_clock_was_behind`, in the node's own tests.

**Cost.** A new note, on disks that began on such a clock. A store of an earlier release is judged by the credentials that it is upgraded with.
