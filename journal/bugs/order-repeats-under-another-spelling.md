# A repeated order ran twice on a replaced post if its group was typed differently

- **Found by** the tester of the clients, a model.
- **How it showed.** `group send 'Sector 7'` after `'sector 7'`, with the same key and text.
- **Cause.** The command named its file of bookings by the whole order as typed.
- **Fix.** It names it by the key and the text, and still finds the files of 0.3.0.
- **Test.** test_unanswered.py, `test_an_order_is_one_order…`.
- **Cost.** None.

The key alone was considered. A key that the post had long forgotten could then not be used for another text for 30 days.
