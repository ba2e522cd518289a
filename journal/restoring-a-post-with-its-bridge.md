# Restoring a post with its bridge

## The problem

A backup has the node's store and the MQTT bridge's position, and the two fit each other. After both folders were lost and restored, the node therefore took itself for current.
It answered `expired` for an alert that a consumer had been given after the backup. With two empty folders the answer was `in_doubt`, so a backup made the post less truthful.

## Options

| option | fault |
| --- | --- |
| List it as a limit. | The restore knows that the store is old, so a better design exists. |
| Have the restore write a note in the node's store. | It would serve every application, but needs a second way into the handling of a lost disk. It was not built. |
| Rely on the bridge's record where that has survived. | A record that was begun on an empty disk, before `--replace`, knows nothing of the lost one. |
| **Give the bridge a position that the store cannot have given out.** | Messages from before the restore wait in doubt until someone settles them, as at a successor. |

The restore edits the staged copy, so the position and the folder take effect together. Any other application keeps its own position, which shows the restore if it has survived.

**Tests.** `test_a_post_that_is_restored_with_its_bridge_does_not_call_expired_what_a_consumer_had`.
