# A flapping link to the broker restarted a file for ever

**Found by** the tester of the connectors, a model.

**How it showed.** In 100 s a 3 MB file began some 20 times, and the alert behind it never came.

**Cause.** The offset lived only as long as the connection, and nothing could pass the page.

**Fix.** The offset outlasts the connection. Alerts go first within a page, and once the inbox has been busy for a second the bridge looks
for them further on.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_a_file_goes_on…`.

**Cost.** What lies before such an alert counts as served, so if it expires there it is `in_doubt`. A restart of the post still begins a
file again.
