# A reader over TCP hung for ever after the node's machine lost power

- **Found by** the tester of the clients, a model.
- **How it showed.** `recv --follow --tcp` neither printed nor failed once the node was back.
- **Cause.** The Rust client had no deadline, and sends nothing while it waits, so it never drew a reset.
- **Fix.** Every exchange fails as `unavailable` once no byte has moved for 60 s beyond the request's `wait_s`. Connecting has 60 s too. It counts
  silence and not the whole call, so a slow upload is not cut.
- **Test.** crates/client/tests/silence.rs, `a_read_on_a_dead_connection_ends…`, in virtual time.
- **Cost.** A follower notices a dead machine within 90 s, as the Python client does.
