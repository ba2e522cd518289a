# Receipts never came back across some gaps

**Found by** the [random meshes](../stranding.md).

**Showed as** files, readings and alerts that were delivered by carrier, and whose sources heard nothing until a whole path appeared.

**Cause.** A notice comes in answer to an offer. A holder that had handed its share on made no more offers, and a manifest between hubs is answered with no notice.

**Fix.** Such holders ask their partners for tidings, in a new kind of parcel (120), which earlier releases pass on and otherwise ignore. Carriers pass questions about readings on toward the post, eight times at most, since a bulletin has made them drop their own copies.

**Test.** `stranding::random::nothing_is_stranded_between_ferries`, and every other test there, as each waits for the receipts.

**Cost.** Up to 16 notices for each meeting. A hub asks about what is swapped only once that is 20 minutes old.
