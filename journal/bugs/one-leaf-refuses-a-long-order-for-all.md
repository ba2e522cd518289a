# One leaf made a long order go to nobody

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** An order of 600 bytes for `role:sensor` was refused for all members, and the error blamed the post's store.
- **Cause.** `blame` in `outbox/groups.rs` took every `too_large` for a refusal of the whole group.
- **Fix.** A leaf's limit names the leaves as `members_refused`, so the post shows them as `refused` and sends to the rest.
- **Test.** `leaves::a_group_that_is_refused_an_order_too_long_for_its_leaf_is_told_which_member_that_is`, and the script of this name.
- **Cost.** A send to a list with such a leaf is now refused as `members_refused`, in place of `too_large`.
