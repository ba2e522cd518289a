# `recv --wait` found nothing, though an alert was waiting

The tester of the clients, a model, found it. The node gives an empty page for each page's worth of entries that another post has delivered, and `recv` took that for an empty inbox.
[The fix and its test](task-that-ran-is-called-expired-with-no-record.md) came with another use of empty pages.
