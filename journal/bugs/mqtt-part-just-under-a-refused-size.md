# The bridge tried a part that was a few bytes under a refused size

- **Found by** CI, by chance, and traced by a model.
- **How it showed.** `test_a_broker_with_a_size_limit_gets_every_byte_in_smaller_parts` once had 17 repeats.
- **Cause.** The bridge remembered the exact size that was refused. A later part was a few bytes shorter, the broker hung up again, and the acknowledgements on their way were lost.
- **Fix.** Parts stay a quarter below a refused size.
- **Test.** `test_a_known_size_limit_costs_no_acknowledgement_of_a_consumer_that_begins_slowly`.
- **Cost.** Behind a broker with a limit, parts can be smaller than they need be.
