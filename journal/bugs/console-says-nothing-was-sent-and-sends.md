# The console said "Nothing new was sent" as it sent a task

- **Found by** the tester of the fixes to the connectors and the console, a model.
- **How it showed.** Refused members were retried after the order's lifetime. They were tasked, and following the page's advice tasked them again.
- **Cause.** The fix in resend-of-a-cancelled-task.md judged by the order's age.
- **Fix.** It judges by the members' states. The post also moves an order's end when it tasks more members.
- **Test.** test_console_truth.py, `test_a_late_retry_of_refused_members…`.
- **Cost.** None.
