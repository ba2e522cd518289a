"""A node tells two copies of a program apart, and knows one that has moved or been upgraded."""

import os
import shutil
import signal
import subprocess

from rig import eventually
from test_first_programs import end, start
from test_helpers_in_trouble import OUTBOX, results

from embermesh import Outgoing, Result


def device(rig, folder, **options):
    (rig.folder / folder).mkdir(exist_ok=True)
    return start(rig, [f"import embermesh; embermesh.run_tasks('{folder}/tasks.db', lambda _: '{folder}')"], **options)


def run_a_task(post):
    before = len(results(post))
    post.send(Outgoing(2, "climb", "task"))
    return eventually(lambda: results(post)[before:])


def test_a_second_device_program_is_refused_and_one_that_has_moved_goes_on(rig):
    post, node = rig.enrol().start(1), rig.start(2)
    node.read_inbox(None, wait_s=0.1)  # With no name, as in 0.5.0.
    first = device(rig, "service")
    assert run_a_task(post) == [Result(True, "service")]
    assert b"owns this log" in device(rig, "home", stderr=subprocess.PIPE).communicate(timeout=120)[1]
    end(first)
    (rig.folder / "service").rename(rig.folder / "moved")
    device(rig, "moved")
    post.send(Outgoing(2, "climb", "task"))
    eventually(lambda: Result(True, "moved") in results(post))


def test_a_copy_of_a_running_programs_folder_is_refused(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    first = device(rig, "service")
    run_a_task(post)
    shutil.copytree(rig.folder / "service", rig.folder / "home", ignore=shutil.ignore_patterns("*-journal", "*.new"))
    assert b"owns this log" in device(rig, "home", stderr=subprocess.PIPE).communicate(timeout=120)[1]
    assert run_a_task(post) == [Result(True, "service")]

    end(first)
    (rig.folder / "service").rename(rig.folder / "moved")
    (rig.folder / "service").symlink_to("moved")  # Its own lock must not pass for that of another copy.
    device(rig, "moved")
    post.send(Outgoing(2, "climb", "task"))
    eventually(lambda: Result(True, "moved") in results(post))


def test_a_second_device_program_with_another_file_at_the_same_path_is_refused(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    first = device(rig, "data")
    run_a_task(post)
    # A write to its file under the new name would end it.
    first.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, first.pid, os.WSTOPPED)
    (rig.folder / "data").rename(rig.folder / "hidden")  # As from another container.
    assert b"another copy" in device(rig, "data", stderr=subprocess.PIPE).communicate(timeout=60)[1]


def test_an_upgraded_outbox_leaves_the_inbox_to_its_nameless_owner(rig):
    node = rig.enrol().start(2)
    node.read_inbox(None, wait_s=0.1)
    (rig.folder / "outbox.db.reports").write_text(node.read_reports(None, wait_s=0.1).next)  # As 0.5.0 did.
    start(rig, [OUTBOX + "time.sleep(600)"])
    eventually(lambda: node.status().get("reports_owner"))
    assert node.status().get("inbox_owner") == ""


def test_a_task_does_not_start_if_noting_it_has_outlasted_it(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    program = """
import time, embermesh
save = embermesh.Recorder.save
def save_slowly(recorder, position):
    time.sleep(sum(entry["lifetime_s"] for entry in recorder._served if entry.get("lifetime_s") == 10))
    save(recorder, position)
embermesh.Recorder.save = save_slowly
embermesh.run_tasks("tasks.db", lambda _: "ran")
"""
    start(rig, [program])
    run_a_task(post)
    post.send(Outgoing(2, "drop", "task", lifetime_s=10))
    assert eventually(lambda: results(post)[1:]) == [Result(False, "not started; its lifetime had ended")]


def test_a_program_that_has_moved_goes_on_after_its_node_is_restored_from_before_that(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    program, data = device(rig, "service"), rig.home(2) / "data"
    run_a_task(post)
    end(program)
    rig.kill(2)
    shutil.copytree(data, rig.folder / "copy")
    (rig.folder / "service").rename(rig.folder / "moved")
    for is_restored in False, True:
        rig.restart(2)
        program, task = device(rig, "moved"), post.send(Outgoing(2, "climb", "task"))
        eventually(lambda task=task: any(it.id == task and it.result for it in post.read_reports(None).items))
        if not is_restored:
            end(program)
            rig.kill(2)
            shutil.rmtree(data)
            (rig.folder / "copy").rename(data)


def test_files_are_saved_beside_the_programs_own_though_a_task_has_changed_the_folder(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    (rig.folder / "scratch").mkdir()
    start(rig, ["import os, embermesh; embermesh.run_tasks('tasks.db', lambda _: os.chdir('scratch'))"])
    run_a_task(post)
    file = post.send(Outgoing(2, "map", "bulk"))
    assert eventually(lambda: list(rig.folder.rglob(f"*.received/{file}"))) == [
        rig.folder / f"tasks.db.received/{file}"
    ]
