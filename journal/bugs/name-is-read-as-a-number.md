# A task for "Drone 3" went to sensor 3

- **Found by** the tester of the console, a model.
- **How it showed.** Node 7 had that name. "truck 3" also meant sensor 3, and a group could take a node's name.
- **Cause.** Numbers were tried first, the role was ignored, and groups came before both.
- **Fix.** All meanings are gathered, with the role checked. Unless there is just one, the page refuses and gives a spelling for each. Find uses the
  same rule, so it knows groups.
- **Test.** clients/python/tests/test_console_truth.py, in Chromium: `test_a_name_means_one_thing…`.
- **Cost.** None.
