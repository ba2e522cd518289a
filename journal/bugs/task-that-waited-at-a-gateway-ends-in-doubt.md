# A task that ended while it waited for a gateway's spool was `in_doubt`

- **Found by** the tester of the connectors, a model, as the twin of [the bridge's](task-that-waited-at-a-bridge-ends-in-doubt.md).
- **How it showed.** The spool was full. The gateway read the task each second and never took it, and its issuer heard `in_doubt`.
- **Cause.** The node never calls expired what it has served.
- **Fix.** The gateway disclaims what comes back as skipped, unless its spool or record has it. A spool that is new or old beside its node
  does so only once it has emptied the inbox.
- **Test.** In `crates/cli/tests/node/gateway.rs`: `a_task_that_ends_while_it_waits…`.
- **Cost.** One call for each page with skipped entries.
- **Left.** As at the bridge, what waits through a restart of the node still ends `in_doubt`, as `tests/bugs` shows.
  The node does not save which owner it served, and an earlier one may have run the task.
- **Tried, and not kept** (`experiments/disclaim-across-starts.patch`). The owner that the disk names may disclaim what earlier starts served. The script above then passes. But the patch's own
  script gets `expired` for a task that the peer has: the power fails before the node has the acknowledgement, and the spool is restored from an idle copy. Without the patch that is `in_doubt`.
- **Why no rule at the start can do it.** After that power cut, both disks hold what they would if the task had only waited. So `in_doubt` is the one answer that is true of both.
  The connector would have to hand a waiting entry back to the node, on disk, and fetch it again before each try. That is a new call, and two syncs a second at a bridge.
- **Tried again, and not kept** (`experiments/disclaim-since-a-take-over.patch`). A gateway now takes the inbox over at each of its starts, so the node can save where that was, and trust it through a restart of the node alone.
  That works in virtual time, and the script still fails. The gateway's record lists each waiting message as unsure, and the restarted node goes by that.
  Letting a disclaimer overrule the record would give a false `expired` after a restore that no position shows. The gateway would first have to tell what its present start has put on record from what earlier ones did.
