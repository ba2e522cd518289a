# A restored post never sent a held task

**Found by** the tester of the operator's tools, a model. The post's disk was restored or lost while the file lay unread at the member. The member read it, and the task stayed `held`.

**Cause.** A held task followed only its file's report, and a node makes no report of a file that it has forgotten.

**Fix.** It also follows the receipt itself. A receipt may have come and gone, so the node asks the member too, at intervals that grow from 20 s to ten minutes. The question is a `CallOff` that bars nothing, because 0.5.0 signs for those.

**Test.** `it_is_sent_although_its_issuer_has_lost_all_trace_of_the_file`, and the script of this name.

**Cost.** After such a loss, each waiting member gets a control message in each round. A member of 0.5.0 does not answer. The file's own order still shows `unknown`.
