# Names were painted over sensors on the map

- **Found by** a tester of the console, a model.
- **How it showed.** Of 36 sensors 1 km apart, 16 were hidden by names, and the hot one was a speck.
- **Cause.** Names were painted last, and avoided only each other.
- **Fix.** A name tries four spots, and takes one that is clear of nodes. Nodes and rings are painted after the names.
- **Test.** `test_no_name_is_painted_over_a_sensor` in `tests/post/test_console_visible.py` reads each dot's pixel.
- **Cost.** A crowded map shows fewer names until you zoom in.
