# A first task waited for later ones after nine starts

- **Found by** the tester of the core, a model.
- **How it showed.** A post sent tasks in each of 24 starts, and a truck brought those that had not expired. None ran for a day.
- **Cause.** A device's note of missing tasks kept only eight of the starts that their lister knew. It took an older start for an unknown
  one, whose tasks must wait for the missing ones.
- **Fix.** The note keeps all the starts that the lister names. Its layout is the same.
- **Test.** `many_starts::a_first_task_does_not_wait_for_the_expired_ones_of_many_later_starts`, and the script of this name.
- **Cost.** Nothing with up to eight starts. The note has up to 32 entries, each with every start: about 5 kB for 24 starts, and about
  60 kB for the most that a task can list. With no room for it, it is kept in memory, as before.
