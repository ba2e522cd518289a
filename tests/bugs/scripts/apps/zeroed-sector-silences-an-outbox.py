#!/usr/bin/env python3
"""One zeroed sector of outbox.db silences the sensor for good, while `send` and `alert` go on returning True.

C110, first-programs.md: "A page of the programs' disk goes bad. The messages on that page are lost ... The others are sent."
Cause (outbox.py, _hand_over): SQLite reads the zeroed cells as rows of NULLs, with no error. zlib.crc32(None) raises a
TypeError, which _keep_up does not catch, so the thread ends at each start. The program lives on.
CONTROL=1 zeroes the whole page, which is mended.
"""

from kit import *

START = "from embermesh import Outbox\nimport time\noutbox = Outbox('outbox.db')\n"
post, sensor = fleet("post", "sensor")
sensor.program(START + "for n in range(100): outbox.send(f'reading {n}'.ljust(300))").wait()
with open("outbox.db", "r+b") as file:
    length = 4096 if CONTROL else 512
    file.seek(3 * 4096 - length), file.write(bytes(length))
post.start().follow("inbox"), sensor.start().has_met()
for _ in range(2):
    sensor.program(START + "print(outbox.alert('fire')); time.sleep(15)").wait()
fires, readings = (sum(body.startswith(word) for body in post.bodies()) for word in (b"fire", b"reading"))
said = text_of("program.out").split(), text_of("program.err").splitlines()[-1][-70:]
finish(fires < 2 or readings < 85, f"{fires} of 2 new alerts and {readings} of 100 saved readings came; {said}")
