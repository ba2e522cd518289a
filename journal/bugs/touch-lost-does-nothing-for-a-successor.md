# `touch lost` did not give up a successor's dead card

- **Found by** the tester of the fixes to the operator's tools, a model.
- **How it showed.** With a dead card still in `/etc/fstab`, a successor went on waiting after the manual's `touch lost`.
- **Cause.** Enrolment has already written that file, with a text that says that it cannot know about mounts, and `touch` leaves the text.
- **Fix.** The manual was wrong, and now says to empty the file or remove the line. The node's own error already said the latter. The wait is right:
  it is what keeps a successor off the bare mount point.
- **Test.** `site.rs` has a test that a successor waits, and runs once the file is empty.
- **Cost.** None.
