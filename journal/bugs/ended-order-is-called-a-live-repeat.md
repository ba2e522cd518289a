# The console called an ended order a live repeat

- **Found by** the tester of the last fixes, a model, by reading.
- **How it showed.** With one member revoked, the resend of an order whose tasks had expired was said to go once.
- **Cause.** A member that was refused for good never counted as ended.
- **Fix.** Such members are left out.
- **Test.** In `clients/python/tests/test_console_truth.py`: `test_the_resend_of_an_order_that_has_ended…`.
- **Cost.** None.
