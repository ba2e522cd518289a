# A black hole in earshot of two nodes kept a message for good

Found by a model, while it tested black-hole-sheds-suspicion.md with a mock neighbour.

**How it showed.** The source marked the liar `suspect` after two minutes, and went on routing through it, with no restart at all.

**Cause.** To keep routes free of loops, a node takes a dearer one only with a new serial from the post. It asked its other neighbour for one, and that neighbour, which had given the liar nothing and so trusted it, passed the request to the liar.

**Fix.** While a flow sits on a suspect, the node forgets the adverts that are over a minute old, since no neighbour can still go by them (`Gradient::look_further`). The message then moves to the next neighbour, which finds the liar out in its turn.

**Test.** `crates/node/src/tests/black_holes.rs`: `one_that_is_believed_by_every_neighbour_that_could_take_its_place`.

**Cost.** None while nobody is suspected. The message still waits three minutes for each node of its path that is in the liar's earshot, so one with a shorter lifetime expires, and is reported so.

**Wrong guess.** Looking further only when a route was locked. The flow is planned before the suspect's new price reaches the routes, so nothing was locked yet, and nothing woke it again.
