# Over TLS, a slow link looked dead

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** At 3.2 kbit/s, a reading of 20 kB ended every session after 30 s, and stopped all later readings.
- **Cause.** The reader looked for progress in decrypted bytes, and TLS yields none until a record of 16 KiB is whole. The MQTT
  bridge had the same test.
- **Fix.** Both now watch the socket below TLS, by `Pulse` in `crates/client/src/net.rs`.
- **Test.** `apps/tls-session-never-carries-a-long-message-on-a-slow-link.py`. The bridge's use of it has no test on a slow link.
- **Cost.** None.
