# Messages stopped passing a backlog after 84 of 150

- **Found by** the developer of the connectors' fixes, a model, with the test for lost pictures.
- **How it showed.** Behind 24,500 unwanted readings, 66 pictures never reached their subscriber.
- **Cause.** The search took a view with under 500 items for the end of the inbox, and began again. But a view also ends at 2 MiB, and entries that
  the node no longer keeps take up places in it. Its second look was short for the same reason.
- **Fix.** It counts both.
- **Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_the_console_keeps_each_picture…`.
- **Cost.** None.
