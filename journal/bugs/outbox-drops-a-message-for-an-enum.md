# An `Outbox` dropped every message whose destination was an enum

**Found by** the tester of [the wider checksum](outbox-sends-damaged-envelopes.md), a model. With `to=Post.BASE`, of a `class Post(int, Enum)`, `send` returned True, and the reading was then dropped as damaged. An enum of strings did the same. Both arrived before that change.

**Cause.** The checksum covered the destination as Python prints it, `Post.BASE`, and SQLite gave back `1`.

**Fix.** It covers the envelope as JSON, which has the value.

**Test.** `test_a_destination_that_is_an_enum_is_not_taken_for_damage`.

**Cost.** None. No release has written a checksum.
