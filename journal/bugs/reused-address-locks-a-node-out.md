# A node at a reused address was locked out

- **Found by** the tester of the links, a model.
- **How it showed.** A truck left one network and stayed met on another. The node that got its old address was ignored.
- **Cause.** An address belonged to its owner for as long as the owner had any meeting.
- **Fix.** It is given up if the meeting uses another radio and the owner has not been heard there lately, or if the owner has moved from it.
- **Test.** `a_newcomer_is_met_at_the_old_address…` in crates/cli/tests/node/radios.rs.
- **Cost.** None.
