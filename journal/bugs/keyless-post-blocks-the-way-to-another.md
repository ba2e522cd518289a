# A post without the joint key blocked the way to another

**Found by** the model that built the stalls, which listed it as a limit. It had no test.

**How it showed.** In a line of a sensor, a post that lacks the joint key and a second post, no message for any post arrived.

**Cause.** A post stored only the pieces whose tags it had checked, and it can relay only what it stores.

**Fix.** While another post is in reach, it takes such pieces into its passage as *unchecked*. They get no entry, are not signed for, and replace nothing in the quarantine.
A start finds them again by their tags. Once the post has the key, it checks them as new arrivals.

**Rejected.** Enclosing them in `Parts` would put files in the urgent lane, with no way back for receipts. A new `Origin` would mark them on the disk, but dozens of places
take every origin but `Received` for the node's own.

**Wrong guesses.** At first a missing key was the only mark, so alerts stayed stuck, since they are not encrypted. A forgery then kept out the real piece, until an unchecked
copy could be replaced. And a receipt that overtook the next relay's custody signal stopped at the post.

**Tests.** `they_pass_through_a_post_that_lacks_the_joint_key` and `what_a_post_could_not_check_outlasts_its_restart_and_is_delivered_only_if_genuine`.

**Cost.** A post's start reads each piece for any post that has no entry yet.
