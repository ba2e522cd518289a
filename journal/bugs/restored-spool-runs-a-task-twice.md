# A restored spool ran a peer's task twice

- **Found by** the fixer of the connectors and the tester of the operator's tools, both models.
- **How it showed.** A task waited in the spool as that was copied, ran, and ran again after a restore. So did one that came after the copy, if its peer repeated it.
- **Cause.** Only the spool's booking or memory made it the same message. The gateway dropped the key, to save the node's room.
- **Fix.** A task keeps its key, which is its bundle's name.
- **Test.** `keeping::only_a_task_takes_a_key…`, and `tests/bugs/scripts/connectors/old-copy-of-a-spool.py` with `HOW=waiting` and `HOW=repeat`.
- **Cost.** 48 bytes of the node's store for each task, for an hour. At first, tasks waited once their keys took 36% of it, as the tester of this fix showed.
  They now go without keys for ten minutes after that refusal.
- **Left.** A key lasts for an hour of the node's running. After that neither disk knows a task that lives longer, and the spool looks the same whether or not it was sent.
  Giving up the tasks of a spool that is seen to be old would lose those that were not.
