# A task that was sent while its device waited for a card was in doubt

- **Found by** an outside audit (shape `full`, seed 812), run by the keeper of the checks, a model.
- **How it showed.** A device's disk was wiped. It restarted, waited for a late mount, and counted the disk as lost 18 s later. Tasks from those 18 s
  were in doubt, and held up 151 later ones until somebody would cancel them.
- **Cause.** The loss was dated from the start on the empty folder. Nothing can have been delivered since the process first found the store away.
- **Fix.** The daemon remembers when that was, and the node dates a loss that it finds on opening from then. An old disk that only a position shows up
  is still dated from the start.
- **Test.** `a_task_that_is_sent_while_its_device_waits_for_a_lost_disk_is_not_in_doubt`, in `crates/cli/tests/node/disks.rs`.
- **Cost.** None.
