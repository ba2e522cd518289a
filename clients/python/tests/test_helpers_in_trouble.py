"""`Outbox` and `run_tasks` on a full disk, in an outage, and in programs that differ from the manual's."""

import subprocess
import time
from functools import partial

import pytest
from rig import eventually
from test_first_programs import DEVICE, start

from embermesh import Outgoing, Result

OUTBOX = "import time; from embermesh import Outbox; outbox = Outbox('outbox.db')\n"
FILL_THE_DISK = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, ({0}, {0}))\n"


def bodies(post):
    return sorted(message.body for message in post.read_inbox(None).items)


def results(post):
    return [report.result for report in post.read_reports(None).items if report.result]


def test_a_program_that_ends_at_once_has_handed_over_its_messages(rig):
    post, sensor = rig.enrol().start(1), rig.start(2)
    rig.kill(1)
    assert start(rig, [OUTBOX + "outbox.send('smoke'); outbox.alert('fire')"]).wait() == 0
    assert {backlog["class"] for backlog in sensor.status()["owed"]} >= {"alert", "reading"}
    rig.restart(1)
    eventually(lambda: bodies(post) == [b"fire", b"smoke"])


def test_a_sensor_whose_own_disk_is_full_still_raises_an_alert(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    program = OUTBOX + FILL_THE_DISK.format(0) + "assert outbox.send('smoke') and outbox.alert('fire')"
    assert start(rig, [program], stderr=subprocess.DEVNULL).wait() == 0
    eventually(lambda: bodies(post) == [b"fire", b"smoke"])


def test_readings_that_wait_for_the_joint_key_of_an_older_fleet_need_no_restart(rig, released):
    subprocess.run([released, "init", "fleet"], cwd=rig.folder, check=True)
    rig.enrol_more("1,post,,\n2,sensor,,\n").start(1)
    rig.start(2)
    with (log := rig.folder / "log").open("w") as errors:
        start(rig, [OUTBOX + "outbox.send('smoke'); time.sleep(600)"], stderr=errors)
    eventually(log.read_text)
    rig.run("rotate", "fleet", "any_post")
    rig.kill(1)
    post = rig.restart(1)
    rig.run("publish", "-s", rig.home(1) / "api.sock", "fleet/decrees/announce-0-0")
    eventually(lambda: bodies(post) == [b"smoke"])


def test_an_alert_is_reported_and_a_mistake_in_on_report_stops_no_later_report(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    program = """
import time
from embermesh import Outbox
outbox = Outbox('outbox.db', on_report=lambda report: open(f'{report.id}.{report.outcome}', 'w') / 0)
outbox.alert('fire'), outbox.alert('more fire'), time.sleep(600)
"""
    start(rig, [program])
    eventually(lambda: len(bodies(post)) == 2)
    post.read_inbox(post.read_inbox(None).next)
    eventually(lambda: len(list(rig.folder.glob("*.delivered"))) == 2)


def test_a_function_that_did_not_do_the_work_is_not_called_a_success(rig):
    post, _ = rig.enrol().start(1), rig.start(2)
    start(rig, ["from embermesh import run_tasks\nasync def later(): ...\nrun_tasks('tasks.db', lambda it: eval(it))"])
    post.send_batch([Outgoing(2, task, "task") for task in ("False", "later()", "True", "b'done'".ljust(64 << 10))])
    eventually(lambda: len(results(post)) == 4)
    assert [result.succeeded for result in results(post)[:2]] == [False, False]
    assert results(post)[2:] == [Result(True), Result(True, "done")]


def fail_to_save_a_file(rig):
    post, device = rig.enrol().start(1), rig.start(2)
    file = post.send(Outgoing(2, bytes(1 << 20), "bulk"))
    eventually(lambda: device.read_inbox(None).items)
    post.send(Outgoing(2, "photograph it", "task"))
    eventually(lambda: len(device.read_inbox(None).items) == 2)
    program = start(rig, [FILL_THE_DISK.format(1 << 19) + DEVICE], stdout=subprocess.DEVNULL)
    eventually(lambda: program.poll() or results(post))
    return post, file


def test_a_file_that_does_not_fit_leaves_the_disk_free_and_cancelling_it_frees_the_tasks(rig):
    post, file = fail_to_save_a_file(rig)
    assert not list((rig.folder / "tasks.db.received").iterdir())
    post.cancel(file)
    while not results(post):
        program = start(rig, [FILL_THE_DISK.format(1 << 19) + DEVICE], stdout=subprocess.DEVNULL)
        eventually(lambda program=program: program.poll() or results(post))
        assert len(rig.processes) < 200
    assert results(post) == [Result(True, "photographed it")]


@pytest.mark.xfail(reason="an open bug: the inbox is read in order", raises=AssertionError, strict=True)
def test_a_task_passes_a_file_that_does_not_fit(rig):
    post, _ = fail_to_save_a_file(rig)
    assert results(post)


def test_the_age_of_an_alert_includes_its_wait_in_the_outbox(rig):
    post = rig.enrol().start(1)
    program = start(rig, [OUTBOX + "print(outbox.alert('fire'), flush=True); time.sleep(600)"], stdout=subprocess.PIPE)
    program.stdout.readline()
    raised_at = time.monotonic()
    time.sleep(5)
    rig.start(2)
    eventually(lambda: bodies(post))
    waited_s = time.monotonic() - raised_at
    assert post.read_inbox(None).items[0].age_s >= waited_s


def test_a_node_that_takes_no_age_still_gets_an_alert_that_has_waited(rig, released, monkeypatch):
    monkeypatch.setattr("rig.BINARY", released)
    post = rig.enrol().start(1)
    program = start(rig, [OUTBOX + "print(outbox.alert('fire'), flush=True); time.sleep(600)"], stdout=subprocess.PIPE)
    program.stdout.readline()
    time.sleep(2)
    rig.restart = partial(rig.restart, binary=released)
    rig.start(2)
    eventually(lambda: bodies(post) == [b"fire"])
