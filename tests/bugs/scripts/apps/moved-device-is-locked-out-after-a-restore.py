#!/usr/bin/env python3
"""`run_tasks` ends with not_owner at every start, and no task runs, after its folder was moved and its node's disk restored.

C114, first-programs.md: "You can move a program's folder while the program is stopped", and if "the node's disk is lost, or
replaced by an old copy ... tasks go on in order".
Cause (readers.py): the node's old copy has the old path as the owner. tasks.db.reader was overwritten with the new path at the
first start after the move, so the program no longer knows the old name as its own. 0.5.0's client had no names.
CONTROL=1 leaves out the move.
"""

from kit import *

DEVICE = "from embermesh import run_tasks\nrun_tasks('tasks.db', lambda task: print(task.decode()))"
post, device = fleet("post", "drone")
post.start().follow("reports"), device.start().has_met()
os.mkdir(folder := "old")


def runs(text, seconds=30):
    """Restarts the program whenever it ends, as the guide says."""
    sent, end = post.send(2, "task", text), now() + seconds
    while "finished" not in post.outcomes(sent) and now() < end:
        program = device.program(DEVICE, cwd=folder)
        until(lambda program=program: "finished" in post.outcomes(sent) or program.poll() is not None, end - now())
        time.sleep(1), stop(program)
    return text in text_of("program.out")


need(runs("first"), "the first task did not run")
device.kill(signal.SIGTERM), shutil.copytree(f"{device.folder}/data", "copy"), device.start()
if not CONTROL:
    os.rename("old", folder := "new")
need(runs("second"), "the second task did not run")
device.wipe(), shutil.copytree("copy", f"{device.folder}/data", dirs_exist_ok=True), device.start().has_met()
has_run = runs("third", 60)
finish(
    not has_run,
    f"ran {text_of('program.out').split()}; the program's last words: {text_of('program.err').splitlines()[-1:]}",
)
