# One alarm's id came with different bodies

- **Found by** the reviewer of outside assumptions, a model.
- **How it showed.** Two posts gave one CAP message different `sent` times. A server that compares bodies under an `Idempotency-Key` refused the
  second post for good.
- **Cause.** Each try was built from the live picture, with the post's own number and times.
- **Fix.** An alarm's particulars are fixed and saved at its first try. An alert has a date that posts share, which is CAP's `sent`. The JSON must
  differ between posts, since `number` is how a pager acknowledges, so after a 422 the post tries a key of its own. To take 422 for "already had"
  would lose an alarm that was refused.
- **Test.** The property test checks the particulars and the date. See also `test_a_server_that_has_had_the_key_…`.
- **Cost.** An alert's fact has five more bytes, which 0.7.0 passes over and does not pass on. Each 422 costs a second request. Two posts that raise
  one silence, or one undated alert, can still differ by a minute.
