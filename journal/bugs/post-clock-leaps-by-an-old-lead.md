# The post's clock leapt ahead by an old error

- **Found by** a tester of the connectors' fixes, a model.
- **How it showed.** After one start 10 days behind and one 5 minutes behind, a fresh alert was 10 days old.
- **Cause.** [The saved lead](time-off-is-lost-after-a-clock-was-ahead.md) was added to a wall clock that no longer had that error.
- **Fix.** The lead was undone.
- **Test.** `test_a_clock_that_was_far_behind…` in `clients/python/tests/test_post_keeps.py`.
