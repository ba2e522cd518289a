# A post whose card was nearly full took ten readings a second

- **Found by** the tester of the fixes to the store, a model.
- **How it showed.** Another program left 56 to 80 kB free on a post's card. Of 1,500 readings from next door, 920 came in 95 s.
- **Cause.** `fits_beside` keeps 73 kB back from readings and 47 kB from urgent pieces. Between the two, the escape buffer was shut, and the store took one piece of a flow at a time.
  A store that is between 86% and 91% of its cap had the same gap.
- **Fix.** While a reader is waiting, readings for this node may use the last level, up to 3% of the store between them (`is_soon_read` in `room.rs`).
- **Test.** `a_backlog_is_on_time_however_little_another_program_leaves_on_the_posts_card` in `crates/lab/tests/promises/full_stores/draining.rs`. At worst the 1,500 took 199 s before, and now take 1.1 s.
- **Cost.** If the reader stops just then, up to 3% of the room for urgent messages holds readings until it returns.
