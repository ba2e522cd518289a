# A post with no room at all blocked the way to another

**Found by** the model that [let a stalled post relay](full-post-blocks-the-way-to-another.md), which listed it as a limit. It had no test.

**How it showed.** A file for any post waited in front of a post whose unread inbox had taken 94% of its store.

**Cause.** The passage through a stalled post needed room in its store.

**Fix.** It may also use the window through the escape buffer that a full relay has. The giver keeps custody meanwhile.

**Wrong guess.** I expected one unread flow to show it. That stops at a lower level, and the front of each other flow still passes. The first messages of many flows take the rest.

**Test.** `they_pass_through_a_post_whose_unread_inbox_has_filled_it`.

**Cost.** None is known.
