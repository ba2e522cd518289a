# Refused bundles stopped all later traffic to a peer

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** 400 readings waited for a third party that was away, and a later file for the peer itself expired unsent.
- **Cause.** Each refusal paused the whole lane for 1 s, and the bundle came back after 5 s ahead of newer ones. Since 0.7.0 a
  gateway refuses all that it keeps for an absent peer.
- **Fix.** A refused bundle takes turns behind all new ones, and only repeats are paused (`agent/refusals.rs`). Alerts and tasks keep their rank.
- **Test.** `refusals::refused_readings_hold_up_no_later_file`, and `apps/refused-bundles-starve-a-peers-other-traffic.py`.
- **Cost.** A peer that is really full is offered each bundle once at the link's full rate. Refused alerts can still fill a slow link.
