# A carried alert passed a waiting entry after its lifetime

- **Found by** a tester of the fixes, a model.
- **How it showed.** An alert of 70 s rode a truck that was off for 50 s. It waited at the MQTT bridge, was published at 85 s, and was `delivered`.
- **Cause.** [An entry's age](carried-alert-looks-fresh.md) fell back to the lower bound once the upper one reached its lifetime. The bridge and the
  gateway take what passes from a watch, and took that for a live message.
- **Fix.** The age stops at the lifetime instead, until the lower bound passes it.
- **Test.** `readers::a_watcher_is_not_shown_an_age…`, in the lab.
