# The seventeenth post was never looked up

**Found by** the tester of the links, a model.

**Showed as** a reading from the first of 17 posts in a line that expired on a clean path.

**Cause.** A node looks for a post only if it knows 16. A post is one of the 16 that its neighbour passes on, and is not told of itself.

**Fix.** A post counts itself.

**Test.** `stranding::routes::the_first_of_seventeen_posts_in_a_line_finds_the_last`.

**Cost.** With exactly 16 posts, their lookups follow no tree, as the sensors' already did not.
