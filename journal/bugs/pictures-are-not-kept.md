# The post kept no copy of a large picture

- **Found by** the tester of the clients, a model.
- **How it showed.** With an application that acknowledges promptly, pictures of 23 MB were listed and reported `delivered`, and none was kept.
- **Cause.** The post copies as a watcher, racing the owner, and the node drops a large body at its acknowledgement.
- **Fix.** The daemon lets a service hold a request back. The post holds a read whose position passes what it has saved. That also closes two leads:
  an alert lost from the console by a crash just after its acknowledgement, and a picture first listed in doubt that was never copied.
- **Test.** clients/python/tests/test_post_keeps.py, `test_a_picture_is_kept…`.
- **Cost.** At a post, acknowledging an alert or a file waits for one more sync and the copy. A folder that hangs delays each read by 10 s, and may
  then lose the copy.

Keeping the body in the node until the post has it was the suggested fix. It would let a watcher fill the store, which is the one thing that watchers
must not do.
