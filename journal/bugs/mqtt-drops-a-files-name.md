# A file's name never reached an MQTT consumer

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** A named file was `delivered`, and no publication had its name.

**Cause.** The bridge has its own JSON form of a message, which lacked the field.

**Fix.** Every part has `name`.

**Test.** `test_a_file_is_published_with_its_name`.

**Cost.** The name's bytes in each part.
