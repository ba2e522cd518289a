"""`Outbox` and `run_tasks` on a full disk, in an outage, and in programs that differ from the manual's."""

import shutil
import subprocess
import time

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


def test_readings_that_wait_for_the_joint_key_of_an_older_fleet_need_no_restart(rig):
    rig.found_as_of_0_4_0()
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


def pass_a_file_that_does_not_fit(rig):
    post, device = rig.enrol().start(1), rig.start(2)
    file = post.send(Outgoing(2, bytes(1 << 20), "bulk", receipt=True))
    eventually(lambda: device.read_inbox(None).items)
    tasks = post.send_batch([Outgoing(2, f"photograph {number}", "task") for number in range(20)])
    program = start(rig, [FILL_THE_DISK.format(1 << 19) + DEVICE], stdout=subprocess.DEVNULL)
    eventually(lambda: program.poll() or (len(results(post)) == 20 and ended(post, "delivered") == set(tasks)))
    assert results(post) == [Result(True, f"photographed {number}") for number in range(20)]
    return post, file, program


def ended(post, outcome):
    return {report.id for report in post.read_reports(None).items if report.outcome == outcome}


def test_a_file_that_does_not_fit_leaves_the_disk_free_and_cancelling_it_frees_later_files(rig):
    post, file, _ = pass_a_file_that_does_not_fit(rig)
    eventually(lambda: not list((rig.folder / "tasks.db.received").iterdir()))
    post.cancel(file)
    small = post.send(Outgoing(2, "map", "bulk", receipt=True))
    eventually(lambda: small in ended(post, "delivered"))


@pytest.mark.parametrize("loses_its_disk", [False, True])
def test_tasks_pass_a_file_that_does_not_fit_and_run_once(rig, loses_its_disk):
    post, file, program = pass_a_file_that_does_not_fit(rig)
    program.kill()
    program.wait()
    rig.kill(2)
    if loses_its_disk:
        shutil.rmtree(rig.home(2) / "data")
        (rig.home(2) / "data").mkdir()
    rig.restart(2)
    program = start(rig, [DEVICE], stdout=subprocess.DEVNULL)
    post.send(Outgoing(2, "photograph 20", "task"))
    eventually(lambda: Result(True, "photographed 20") in results(post))
    assert list(dict.fromkeys(result.text for result in results(post)[19:])) == ["photographed 19", "photographed 20"]
    eventually(lambda: file in ended(post, "in_doubt" if loses_its_disk else "delivered"))


def test_a_task_that_is_cancelled_behind_files_that_do_not_fit_is_reported(rig):
    post, device = rig.enrol().start(1), rig.start(2)
    post.send_batch([Outgoing(2, bytes(1 << 20), "bulk") for _ in range(2)])
    eventually(lambda: len(device.read_inbox(None).items) == 2)
    waits = "import os, time\nfrom embermesh import run_tasks\ndef run(task):\n print(task, flush=True)\n"
    waits += " while not os.path.exists('go'): time.sleep(0.05)\nrun_tasks('tasks.db', run)"
    first, cancelled, last = post.send_batch([Outgoing(2, text, "task") for text in ("first", "cancelled", "last")])
    eventually(lambda: len(device.watch_inbox(None).items) == 5)
    program = start(rig, [FILL_THE_DISK.format(1 << 19) + waits], stdout=subprocess.PIPE)
    program.stdout.readline()
    post.cancel(cancelled)
    eventually(lambda: cancelled not in [task["id"] for task in device.call("GET", "/v1/inbox/tasks")["tasks"]])
    (rig.folder / "go").touch()
    eventually(lambda: ended(post, "delivered") == {first, last})
    eventually(lambda: ended(post, "expired") == {cancelled})


def test_an_alerts_copies_have_one_date_however_slow_the_outboxs_disk_is(rig):
    rig.enrol("1,post,,\n2,sensor,,\n3,post,,\n")
    posts, _ = [rig.start(1), rig.start(3)], rig.start(2)
    slowly = "forget = outbox._forget; outbox._forget = lambda it: time.sleep(1.1) or forget(it)\n"
    start(rig, [OUTBOX + slowly + "outbox.alert('fire'); time.sleep(600)"])
    eventually(lambda: all(map(bodies, posts)))
    assert len({post.call("GET", "/v1/inbox")["entries"][0]["source_date_s"] for post in posts}) == 1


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
