# A full post dropped what it had relayed, once it got the joint key

**Found by** the tester of the posts' fixes, a model, on real processes. [Relaying without the key](keyless-post-blocks-the-way-to-another.md) bred it.

**How it showed.** A keyless post took twenty readings, and their source burnt. The post filled up and then got the key. One reading was gone.

**Cause.** It discarded each unchecked piece and took it again as a spare copy, whose refusal nobody hears.

**Fix.** It checks the piece in place. One that finds no room stays unchecked until the next chores.

**Wrong guesses.** A store full of readings showed it only once in three runs, since alerts take the last of the room. And keeping every piece whose seal could not be judged let a forgery keep out the real piece.

**Test.** The script of this name.

**Cost.** A full post reads those pieces again at each round of chores.
