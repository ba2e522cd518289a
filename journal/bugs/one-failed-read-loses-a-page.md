# One failed read lost a page of a leaf's messages

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** One read of sound flash reported an error. Then 50 readings were lost with no report, or called expired, or a finished task ran again.

**Cause.** The log turned an error into zeros. Those read as a page with no header or a page's end, and the page was erased or the books fell back to an older copy.

**Fix.** A read is tried 16 times. Bytes count as damaged only if other pages answer every time, and any other lasting error breaks the flash, which is then left alone. Damage takes one record and no more: the log finds the next word by word, and a header has a copy.

**Test.** `flash::no_run_of_failed_reads_loses_a_message`, `a_word_that_decays_takes_at_most_its_own_message`, and the script of this name.

**Cost.** 16 bytes of each page.
