# A refused change to a group took effect

- **Found by** the tester of the clients, a model.
- **How it showed.** With the post's folder full, `group set` was refused as `cannot_save`, and the next order went to the new members.
- **Cause.** The picture changes first, and is saved once the folder works again.
- **Fix.** The answer is `unavailable`, the one cause that leaves the effect open, and says so. That covers orders, cancellations, layers and
  acknowledgements alike.
- **Test.** test_post_keeps.py, `test_a_change_that_could_not_be_saved…`.
- **Cost.** The cause `cannot_save` is left only for a layer's file, where nothing has changed.

Undoing the change was rejected. A failed commit may be on the disk all the same, and a cancellation must work while the folder does not.
