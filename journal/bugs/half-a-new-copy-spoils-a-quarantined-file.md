# Half a new copy spoilt a quarantined file

**Found by** the tester of the fixes to rotations, a model, on real processes. No release has this bug.

**How it showed.** A whole file was in the quarantine of a store that was over 55% full. Its source sent a third of it with new seals, and burnt. When the lifetime ended, that third was gone.

**Cause.** [An earlier fix](rotation-strands-a-large-file.md) removed each old piece as its new one came. The new one belonged to the flow alone, which drops pieces for many reasons.

**Fix.** The quarantine takes the new piece's record in place of the old, and the vault frees it only when both have removed it (`Vault::share`). A start gives such a record to the flow, and the quarantine then fills its gaps from there. The inbox's records that the quarantine takes over for want of room are now shared in the same way.

**Rejected.** Copying the pieces back at expiry. It needs room just when there is none, and a hook wherever a flow drops pieces.

**Test.** `a_quarantined_file_stays_whole_when_half_a_new_copy_expires`, and the script of this name.

**Cost.** Each such piece is read once more.
