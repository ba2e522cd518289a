# The clients said "refused" of a message that was delivered

- **Found by** the tester of the clients, a model.
- **How it showed.** A reply was lost, the node restarted with a full store, and refused the retry. `send` named no booking, so trying again delivered
  the reading twice.
- **Cause.** The last failure replaced all earlier ones.
- **Fix.** Both clients remember a try that may have been accepted, and report that unless a later try is accepted or the booking has lapsed. Three
  leads went with it: a proxy's 502 counts as unanswered, a try that never connected keeps `first_try`, and Python no longer takes an error of the
  caller's own file for the node's.
- **Test.** crates/client/tests/silence.rs and clients/python/tests/test_unanswered.py, `a_refusal_does_not_hide…`.
- **Cost.** After a lost reply, Rust's `send` waits out a temporary refusal for its 10 s, where it used to return at once.
