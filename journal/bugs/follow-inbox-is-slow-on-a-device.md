# Python's loop was slow anywhere but at a post

- **Found by** the tester of the fixes, a model.
- **How it showed.** On a truck, `follow_inbox` took 30 s for 3,000 readings. The client of 0.3.0 took 0.2 s.
- **Cause.** [An earlier fix](follow-inbox-turns-expiry-into-doubt.md) read every entry alone, though only tasks need that.
- **Fix.** The node's status says how many unread entries come before the first task, and the loop reads only those in one page.
- **Not chosen.** Looking ahead with a watch: the node would then keep acknowledged entries for watchers.
- **Test.** `clients/python/tests/test_following.py`.
- **Cost.** One status call for each page. With a node of 0.3.0, it still reads one entry at a time.
