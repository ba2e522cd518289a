#!/usr/bin/env python3
"""After a task changes the working directory, `run_tasks("tasks.db", ...)` keeps its record and saves files in that other folder.

C112, C114, first-programs.md: other messages are saved "in the folder tasks.db.received"; after a lost node's disk "tasks go on
in order". Cause (device.py): the path stays relative for the Recorder and for `.received`. Outbox makes its own absolute.
Here a task works in a scratch folder, which the next task clears. The file is reported delivered, and is nowhere.
CONTROL=1 gives run_tasks an absolute path.
"""

import glob

from kit import *

DEVICE = f"""
import os, shutil
from embermesh import run_tasks
def carry_out(task):
    shutil.rmtree("{FOLDER}/scratch", ignore_errors=True), os.mkdir("{FOLDER}/scratch"), os.chdir("{FOLDER}/scratch")
run_tasks("{FOLDER + "/program/" if CONTROL else ""}tasks.db", carry_out)
"""
post, device = fleet("post", "drone")
post.start().follow("reports"), device.start().has_met()
os.mkdir("program"), device.program(DEVICE, cwd="program")
for kind, outcome in ("task", "finished"), ("bulk", "delivered"), ("task", "finished"):
    sent = post.send(2, kind, "words")
    need(until(lambda outcome=outcome, sent=sent: outcome in post.outcomes(sent), 40), f"a {kind} was not {outcome}")
saved = glob.glob("*/tasks.db.received/*")
finish(not saved, f"the file is reported delivered; saved files: {saved}")
