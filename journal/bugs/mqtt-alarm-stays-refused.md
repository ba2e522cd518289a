# An alarm stayed refused after the broker's size limit was raised

- **Found by** the tester of paging, a model.
- **How it showed.** Neither it nor any later alarm of that size came until the post was restarted.
- **Cause.** The bridge remembered the refused size, and only the inbox ever forgot that.
- **Fix.** An alarm that seems too large is given to the broker again every 30 s.
- **Test.** `paging/mqtt-alarm-stays-refused-after-the-broker-is-mended.py`.
- **Cost.** A broker that hangs up on what it refuses does so every 30 s, until the alert is acknowledged.
