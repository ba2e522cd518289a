# A picture that came while the post's folder was full was never kept

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** The disk was full for 5 s. The node still had the picture, but the console never got it, and `status` went on naming the fault.
- **Cause.** The watch moved on, and nothing tried again.
- **Fix.** The post tries again every 5 s, while the node has the picture.
- **Test.** `test_a_picture_that_the_folder_could_not_take…` in `clients/python/tests/test_post_keeps.py`.
- **It came back** after a restart, since the list of tries was in memory. Each file's row now says whether it is still unwritten, and the
  test has a restart too. That cost nothing.
