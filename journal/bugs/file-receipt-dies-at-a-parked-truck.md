# A file's receipt never came, though the path was whole

**Found by** a tester of the fixes to custody, a model.

**Showed as** a source that waited for ever for `delivered`. Its file lay unread at the post, had been lifted to a parked truck during a cut, and the relay had restarted since.

**Cause.** Once the post had signed that it stored the file, no holder moved it. So the chain of holders still led from the source to the truck, away from the post.
The source's query followed that chain and ended at the truck, whose next hop was the asker. The truck asked nothing, since a holder came before it.

**Fix.** A query about pieces that are at their destination follows a holder only if that is the next hop. A holder asks for itself if the one before it is its own next hop.

**Test.** `stranding::routes::the_receipt_of_a_file_comes_though_the_file_was_also_lifted_away_from_the_post`, on a line and on a ring. The tester's script now passes.

**Cost.** One more query in 40 s from each holder on such a dead end.
