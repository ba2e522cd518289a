# After going back to 0.2.0, the position was refused

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Every read got 400. Dropping the position would hide that the disk is old.
- **Cause.** 0.2.0 parses the six fields that now hold a position's origin, as a class, a source, a start, a mark and two dates.
- **Fix.** The origin is written in that form. Its dates are in an order that 0.2.0 never wrote, which tells the two apart. 0.2.0 takes it for a long-expired message from the node itself.
- **Test.** `a_position_survives_its_text_form_and_one_that_is_cut_short_is_refused` pins the text. The tester's script ran it against 0.2.0.
- **Cost.** Three or four more characters.
- **Not done.** A position from the middle of a page, or from a late one, has a third field that 0.3.0 needs and 0.2.0 refuses. No text suits both, so the guide says how to shorten it.
