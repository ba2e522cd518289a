# Open: a receipt on a carrier does not clear a doubt

- **Found by** the tester of the fixes to order and reports, a model.
- **How it showed.** A truck held the receipt of a task that its wiped device now doubted. The post beside it never heard `delivered`, and later tasks
  stayed blocked. 0.3.0 does not pass the receipt either.
- **Cause.** Not traced.
- **Fix.** None was tried, for lack of time. The blocker is named, and cancelling it frees the rest.
- **Test.** tests/bugs/scripts/order/carried-receipt-never-clears-a-doubt.py, which is expected to fail.
- **Cost.** None.
