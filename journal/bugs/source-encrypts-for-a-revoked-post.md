# A source encrypted for a revoked post or joint key

**Found by** the review of the known limits, a model.

**How it showed.** A source that knew of a revocation went on encrypting for the revoked joint key, and in an older fleet for the revoked post. The captor could read any copy.

**Cause.** That was an exception made on purpose, so that no reading would be refused between a revocation and its announcement.

**Fix.** The exception is gone. Readings and files are refused as `awaiting_key`, which is temporary. Alerts are not encrypted, and still go. Marking a revocation as a capture or a rotation
would spare the refusal in a rotation, but changes a signed format that 0.7.0 must pass on.

**Test.** `secrecy::a_source_in_an_older_fleet_encrypts_nothing_for_a_posts_revoked_keys`, which was expected to fail, and `a_source_refuses_readings_for_a_revoked_joint_key_and_still_takes_alerts`.

**Cost.** A source that hears a revocation before its announcement takes no readings for that post, or for any post, until the announcement comes. Among carriers that can be a round.
