# A file in fragments began again at each restart of its gateway

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** Ten runs of 8 s sent 17 MB, and never completed a file of 3 MB.
- **Cause.** Since 0.7.0 no fragment is acknowledged before the last, and which had been refused was only in memory.
- **Fix.** The spool stores the next turn of each refused fragment or long bundle.
- **Test.** `refusals::refused_fragments_keep_their_turns_through_restarts`, and `apps/file-starts-over-at-each-restart-of-its-gateway.py`.
- **Cost.** One small write for each such refusal, in a new kind of record that earlier releases leave alone.
