# A replay dropped an alert whose lifetime was over, if the kill had taken its subscription

- **Found by** the tester of the clients and connectors, a model, by reading.
- **How it showed.** The alert was `delivered`. The consumer subscribed again seconds after the kill, and never got it.
- **Cause.** What had outlived its lifetime got one try.
- **Fix.** It waits an hour for a subscriber.
- **Test.** `test_an_alert_whose_lifetime_is_over_waits…` in `clients/python/tests/test_mqtt_rollback.py`.
