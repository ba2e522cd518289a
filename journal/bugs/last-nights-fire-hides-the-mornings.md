# Last night's fire hid the morning's at another post

- **Found by** the tester of paging, a model.
- **How it showed.** A post with no battery clock told another of an acknowledged alert, with an age that left out the night. Readings of 300 degrees
  from that sensor then raised nothing.
- **Cause.** A told alert joined a spell at its stated age, though its sender had said that it might be older.
- **Fix.** An alert or reading that another post tells of joins no spell if it may be older. The twin is a reading whose own source does not know its
  age: its alert now stands for no reading that does.
- **Test.** `a_fire_of_unknown_age_hides_no_new_one`.
- **Cost.** A fire that burns through such a restart can have a second alert.
