# Two files that each fitted blocked each other

**Found by** the tester of the record of requests, a model.

**How it showed.** A post kept room for a begun file and refused an earlier one, which was all that its giver would offer.

The cause, the fix and the test are those of [oversize-message-blocks-later-ones](oversize-message-blocks-later-ones.md).
