# A store that was copied to a card ran under its mount point

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A node's folder was copied to a card, which `/etc/fstab` listed. At a boot without the card, the node accepted a reading onto the old copy. With the card back, that reading never came, and nothing showed a fault.
- **Cause.** `/etc/fstab` was read only for a folder with no store or no record, and a mount that holds the record was excused. The old copy has a store, a tag and a record.
- **Fix.** A missing mount that `/etc/fstab` lists always makes the node wait. The old exception also kept a node running after `touch lost`, so the mounts that were given up are now written beside the record, by device and place. Twin: the `lost` that enrolment gives a successor overrode `/etc/fstab` too. It now has a text of its own, and does not. The post's folder and the gateway's spool share the code.
- **Test.** `a_store_that_was_copied_to_a_card_does_not_run_under_its_mount_point` and `a_card_that_the_operator_gave_up_is_not_waited_for_again_but_the_next_one_is`, in `crates/store/src/disk/site.rs`.
- **Cost.** A node that already runs on a bare mount point waits after the upgrade, until the line is removed or `lost` is touched. `check` says so beforehand.
- **Not done.** Letting `/etc/fstab` win even over `touch lost` is simpler, but breaks the documented step. A new card with the label of one that was given up is waited for only once the node has run on it, and only if the record is not on it.
