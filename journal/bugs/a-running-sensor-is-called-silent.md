# A running sensor that sent an old reading was called silent

- **Found by** a tester of the console, a model.
- **How it showed.** Behind a relay, a sensor sent a reading with `age_s: 2400`. It was "last alive 40m ago", and `retire` took it.
- **Cause.** The post took the time when a reading was taken for its sensor's last sign of life. It dated the health in it likewise.
- **Fix.** Both are dated by when the node accepted the reading, at this post and at those that learn of it.
- **Test.** `a_reading_that_is_dated_back_shows_life…` in `crates/post/src/picture/nodes.rs`, and the first of `tests/post/test_console_words.py`.
- **Cost.** None.
