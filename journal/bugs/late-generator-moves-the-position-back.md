# A `follow_inbox` loop that was closed late moved the position back

- **Found by** the tester of the clients, a model.
- **How it showed.** By reading, and then in a test: a generator that was left and collected later saved its old position over a newer one.
- **Cause.** It saved on closing whatever had happened since.
- **Fix.** It saves on closing only if the bookmark is still where it left it.
- **Test.** test_examples.py, `test_a_loop_that_is_closed_late…`.
- **Cost.** One read of the bookmark on closing.
