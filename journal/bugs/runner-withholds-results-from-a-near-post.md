# The example runner held up all results behind one that was refused

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** A post in reach got no result while the store was full for an absent one.
- **Cause.** It stopped at the first refusal, though the node refuses by destination.
- **Fix.** It passes over that issuer's results only.
- **Test.** In `clients/python/tests/test_examples.py`: `test_a_result_that_is_refused_for_now…`.
- **Cost.** None.
