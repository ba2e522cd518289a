# Two tabs of the console made a second task

- **Found by** a tester of the console, a model.
- **How it showed.** A task got no answer in one tab, and was sent again from another. "Send again" in the first tab then ran it twice.
- **Cause.** The tabs shared one record of the try, and the tab that got an answer deleted it.
- **Fix.** A tab keeps its own copy of each try that it has made, until it has an answer itself.
- **Test.** `test_a_resend_is_safe_after_another_tab_has_sent_the_same` in `tests/post/test_console_resend.py`.
- **Cost.** None.
