# Python threads used up a device's bookings

- **Found by** the developer of the connectors' fixes, a model, by reading.
- **How it showed.** Eight threads that tasked an absent device were refused as `too_many_unused`.
- **Cause.** Each task lapses the earlier bookings for its device, and the node bears 256 such gaps until the device has passed them.
- **Fix.** Threads that share a `Node` take turns for each device, from booking to submitting.
- **Test.** In `clients/python/tests/test_client.py`: `test_threads_that_task_a_device_that_is_away…`.
- **Cost.** Tasks for one device no longer share a sync unless they are sent as a batch.
- **Left.** Separate programs can still do that to each other. The refusal is explicit, and ends when the device is reached.
