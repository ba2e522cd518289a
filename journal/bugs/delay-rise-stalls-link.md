# Tasks were late after a link's delay rose

**Found by** the tester who checked clients' records, a model. Two links went from 5 ms to 300 ms under a load of 1%. The pace fell to 0.001, and tasks took up to 148 s.

The cause and the fix are in [the account of the longer delay](longer-delay-throttles-the-link.md). The test is `tasks_keep_their_time_while_the_delay_rises`.
