# A captor keeps sleepers awake, even after its revocation

Open. Found by a model that read the manual.

**How it shows.** A revoked node that starts over and over keeps a sleeper in its earshot from sleeping. `a_revoked_node_cannot_keep_a_sleeper_awake`, in `crates/lab/tests/saving_power.rs`, is expected to fail.

**Cause.** A reveille is sealed with the fleet key, which no decree changes. Its sender's name is only a claim.

**Options.** None was built.

| option | what stands against it |
| --- | --- |
| Ignore reveilles in a revoked node's name. | It would pass that test, but a captor picks another name. A successor would be ignored too. |
| Sign each reveille. | 28 bytes become about 200 with the certificate, in every window and on LoRa too. Release 0.5.0 sends none. |
| Tag each summons and each change of time under the meeting's key, and give strangers a budget. | It is the likeliest fix. It changes how nodes fall into step, and a captor that spends the budget hides a real carrier. |
