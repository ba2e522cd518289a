# Acknowledging by id hid the inbox, and gave wrong answers

**Found by** the tester of the core, a model. The last three rows were found by a tester of the latest fixes.

The call changed only the ledger. The log, the pages and the positions knew nothing of it.

| showed as | cause | fix |
| --- | --- | --- |
| Behind a waiting file, an alert expired unseen once 10,000 readings had been acknowledged. | Their entries counted toward the page. | The inbox notes which indexes are acknowledged, and reads jump over them (`inbox/ahead.rs`). |
| The same, behind a second file whose lifetime had ended. | A position says one thing of all open entries before it, so a late entry ended a page of live ones. | The second time that happens at one position, the late entries are noted, and any position leaves them in doubt. They can then share a page. |
| Tasks that had run came again as `skipped`. | A ledger forgets outcomes below its floor. | The noted indexes do not rest on the ledger. |
| A cancelled task that never ran was `delivered`. | An id does not say which serving is meant. | The id of an entry that has been shown as late leaves it in doubt. |
| After a restore a task ran again, or was reported `expired`. | No position had changed, so none could show the disk to be old. | The call revises the log. The owner then reads with `max=0` and stores that position, as the bridge and the gateway now do. |
| After a plain restart, a late task that had run was `in_doubt`. | My first fix kept what had been shown in memory, and assumed the worst after a start. | It is synced before the page goes. |
| A cancelled task got no report while the head waited. | An early end is told only once a position has passed its entry. | A position from after the acknowledgement counts too. The call alone does not, since an older disk could then still run the task. |
| Half a million gaps failed the store. | A ledger outgrew a record. | The call is refused if it would leave over 50,000. |

**Weighed and not built.** Taking the entries out of the log would hide them from watchers. Ending a late entry at once would take from the bridge its chance to disclaim it.
An application that stores no new position shows the node just what it would after a plain restart. Only asking for the record after every start could tell the two apart, and would cost every reader its first page.

**Tests.** `readers::ahead`, and `test_mqtt_restored_node.py`. The gateway's new position has no test of its own.

**Cost.** Note 85, and a sync before a page of late entries. An owner that asks twice more for a page, and then acknowledges its first serving, leaves in doubt what had ended meanwhile.

**What is left.** By reading, an entry that only wall clocks call stale still ends a page behind a waiting one, until its age is known.
