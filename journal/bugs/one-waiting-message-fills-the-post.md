# One message with no subscriber filled a post with the entries behind it

- **Found by** the tester of the connectors, a model.
- **How it showed.** One file waited. 2,382 readings passed it, and then nothing came into a store of 200 kB, not even an alert.
- **Cause.** The log frees entries only up to the owner's position. [An earlier fix](what-passes-a-waiting-entry-fills-the-store.md) freed only the bodies.
- **Fix.** Entries that were acknowledged by id, and confirmed by a later position, go once they exceed the watchers' room, the older half at a time.
- **Test.** `readers::the_entries_of_what_is_acknowledged_by_id_do_not_fill_the_store`.
- **Cost.** `inbox_unread` still counts those that remain.
- **Its first form** forgot at a restart which entries had gone, so watchers were told of too few, as the tester of this fix showed. They are now the acknowledged
  that the log lacks. Once the position passes them, all before them goes too.
