# A restored spool called a task failed that its peer had

- **Found by** the fixer of the connectors and the tester of the operator's tools, both models.
- **How it showed.** An exported task waited as the spool was copied, and then left. After a restore it ended there, and its issuer heard that it had not been passed on.
- **Cause.** Only the spool knew what had been offered.
- **Fix.** The gateway gives up no exported task before its first page. If its position is then behind the node's, all its tasks count as offered.
- **Test.** `exports::a_task_in_an_old_copy…`, and `tests/bugs/scripts/connectors/old-copy-of-a-spool.py` with `HOW=busy`.
- **Cost.** If another program has read the node's inbox, the tasks in the spool get no failed result either. The log names them.
- **Left.** If nothing came for the gateway since the copy, neither disk differs from one after a plain restart (`HOW=quiet`, expected to fail). Giving no result
  after any restart would hide every task that a power cut delays. A mark at the node before each offer would stop tasks while the node is down.
