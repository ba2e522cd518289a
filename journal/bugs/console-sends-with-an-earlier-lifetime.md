# The console sent a task with the lifetime of an earlier, lost try

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** The form said 30 s, the page said "Accepted", and the task had a day and ran after 45 s.
- **Cause.** The browser kept the lifetime with the booking of an unanswered try, and used it even if that try had never arrived.
- **Fix.** A retry has the form's lifetime. If the earlier try did get through, the page says which lifetime the task has. For an order it first asks
  whether the post has the key.
- **Test.** `test_a_task_has_the_lifetime_of_the_form_or_the_page_says_which_it_has`, in `clients/python/tests/test_console_truth.py`.
- **Cost.** One more call, when the lifetimes differ.

Making the lifetime part of the try's name was rejected: a reload resets the form, and the resend would then run twice.
