#!/usr/bin/env python3
"""A broker that restarts while the post's folder hangs gets no more alarms, if the bridge has `may_send`.

CONTROL=1 leaves the broker alone.
"""

from kit import *


def take(client, topic, item):
    if topic.endswith("/alarms"):
        client.publish("embermesh/1/ack", {"id": item["id"]})
    else:
        client.acknowledge(topic, item)


def is_paged(text):
    sensor.send(1, "alert", text)
    return until(lambda: any(topic.endswith("/alarms") and it["text"] == text for topic, it in consumer.got), 70)


os.mkdir(folder := f"{FOLDER}/post")
subprocess.run(["cc", "-shared", "-fPIC", "-o", "hung.so", f"{CLIENT}/../../tests/post/hung.c"], check=True)
broker = mosquitto()
consumer = Mqtt("consumer", "embermesh/1/+/+", "embermesh/1/alarms", take=take)
bridge = f'[post]\nfolder = "{folder}"\n[post.mqtt]\nbroker = "127.0.0.1:1883"\nmay_send = true\n'
post, sensor = fleet("post", "sensor", settings={1: bridge})
post.start(LD_PRELOAD=f"{FOLDER}/hung.so", HUNG_FOLDER=folder, HUNG_WHILE=f"{FOLDER}/hung")
sensor.start().has_met()
keep_reading(sensor, to=1)
need(is_paged("first"), "the first fire paged nobody")
open("hung", "w").close()
need(is_paged("second"), "the second fire paged nobody")
if not CONTROL:
    stop(broker)
    mosquitto()
was_paged = is_paged("third")
verdict(not was_paged, f"the third fire was {'paged' if was_paged else 'not paged'}; the faults are {faults(post)}")
