# The console read "1,040 1,041" as nodes 1, 40 and 41

- **Found by** the tester of the clients and connectors, a model, by reading.
- **How it showed.** Those nodes were tasked.
- **Cause.** Only a lone number was checked for a thousands separator.
- **Fix.** Every word of the list is.
- **Test.** In `clients/python/tests/test_console_truth.py`: `test_numbers_with_thousands…`.
- **Cost.** None.
