# A post with a slow disk never served its inbox

- **Found by** the tester of the core, a model.
- **How it showed.** With syncs of 130 ms or more, a post with a console answered no read, showed no fault, and synced without a pause.
- **Cause.** A page waits for the commit that marks it as served. Any caller that hung up took that mark back, and the post's own service
  does so four times a second.
- **Fix.** The mark stays while the owner waits.
- **Test.** `restores::pages::another_caller_that_keeps_hanging_up…`; `core7/post-with-a-slow-disk-never-serves-its-inbox.py`.
- **Cost.** None.
