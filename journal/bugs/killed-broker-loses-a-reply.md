# A killed broker lost the reply to a task that had been sent

- **Found by** the developer of the replay, a model, by reading.
- **How it showed.** A publisher was away, and mosquitto was killed. Its task ran, and it never learnt the id, or that the task had been accepted.
- **Cause.** Replies had no copies.
- **Fix.** The post's folder keeps the latest acceptance under each key (`mqtt/acceptances.rs`). The sending side's marks are renewed after each. At a connection,
  those that no mark covers go again, and wait for a subscriber while their keys last. This replaces the list of unconfirmed replies to orders.
- **Test.** `test_an_acceptance_…`, twice, in `clients/python/tests/test_mqtt_rollback.py`.
- **Cost.** Six packets and two syncs after each burst of acceptances, beside the sending. A cut in that round trip repeats a reply. After a kill, up to an hour of them come again.
- **Not chosen.** Checkpoints of their own would pass the 50 subscriptions that some brokers allow. Refusals are not given again: an old one would pass
  for the answer to a retry that is accepted. A lost refusal looks like a lost publication, and repeating is right for both.
