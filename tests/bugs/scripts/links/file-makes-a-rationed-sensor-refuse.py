"""Readings that fit a duty cycle are refused while a file takes its airtime. CONTROL=1 sends no file."""

import random
import time

from rationed import *

# At "50000 100 4 30 4", 70caa6a3 also delivers them all beside the file.
RATE_BPS, SIZE, BATCH, EVERY_S, ROUNDS = map(int, os.environ.get("READINGS", "20000 60 1 12 9").split())
with rationed_pair(RATE_BPS, 0.01) as pair:
    post, sensor = pair.boot(POST), pair.boot(SENSOR)
    sensor.send(Outgoing(POST, b"first"))
    eventually(lambda: post.read_inbox(None).items)

    def saved_s():
        return sensor.status()["radios"][0]["airtime_left_s"]

    if not os.environ.get("CONTROL"):
        sensor.send(Outgoing(POST, random.randbytes(60_000), "bulk"))
        eventually(lambda: saved_s() < 0.2)
    hasty, refused, before_s = Node(pair.home(SENSOR) / "api.sock", patience_s=1), 0, saved_s()
    for _ in range(ROUNDS):
        answers = hasty.send_batch([Outgoing(POST, random.randbytes(SIZE)) for _ in range(BATCH)])
        refused += sum(isinstance(it, Refused) and it.cause == "rate_limited" for it in answers)
        time.sleep(EVERY_S)
    arrived = len(post.read_inbox(None).items) - 1
    print(f"of {ROUNDS * BATCH}, {refused} refused, {arrived} arrived; savings {before_s:.2f} to {saved_s():.2f} s")
sys.exit(int(refused > 0))
