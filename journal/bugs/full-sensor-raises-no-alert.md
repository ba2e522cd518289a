# The example sensor stopped watching for fire once its store was full

- **Found by** the tester of the clients, a model.
- **How it showed.** Out of reach until its readings were refused, it raised no alert though the node had room for one.
- **Cause.** It waited without end for room for a reading, in the loop that also measures.
- **Fix.** It makes one try a round, and keeps what was refused for the next. The runner had the same wait in `finish`, and now keeps a result that
  cannot be told and goes on.
- **Test.** clients/python/tests/test_examples.py, `test_the_sensor_still_raises…`.
- **Cost.** None. Readings taken while one is refused are dropped, where before they were not taken.
