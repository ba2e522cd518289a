#!/usr/bin/env python3
"""A file's name never reaches an MQTT consumer, though the file is reported `delivered`.

Breaks O6 (a file's name reaches the inbox), since the bridge owns the inbox and deletes the entry.

Steps: a post sends a named file to a post with a bridge. CONTROL=1 reads that post's inbox over HTTP instead.

Cause: `Part` has no `name` (crates/post/src/mqtt/items.rs:156).

Kit: apps.
"""

from pathlib import Path

from kit import CONTROL, Mqtt, finish, fleet, mosquitto, need, until

mosquitto()
consumer = Mqtt("consumer", "embermesh/2/+/+", take=Mqtt.acknowledge)
post, other = fleet("post", "post", settings={} if CONTROL else {2: '[post.mqtt]\nbroker = "127.0.0.1:1883"'})
post.start(), other.start(), post.has_met()
if CONTROL:
    other.follow("inbox")
Path("evacuate.geojson").write_text("{}")
sent = post.command("group", "send", "2", "--file", "evacuate.geojson", "--key", "map")
need(sent.returncode == 0, "the file was refused")
items = need(until(lambda: other.entries + [item for _, item in consumer.got], 40), "the file did not come")
name = items[0].get("name")
finish(int(name != "evacuate.geojson"), f"the application got the file with the name {name}")
