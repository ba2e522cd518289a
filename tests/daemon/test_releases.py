"""What earlier releases' helpers kept opens whole, and none of them opens what this one has written."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from rig import BINARY, PATIENCE_S, eventually

from embermesh import Message, Outgoing

# The client's clock shows a minute after the fixture was written.
CLIENT = "import time, embermesh; embermesh.moments._boot = lambda: None; time.time = lambda: {}\n"


@pytest.fixture(params=["0.6.0", "0.7.0"])
def stored(rig, request):
    settings = rig.unpack(request.param, "second")
    ids = dict(line.split() for line in (rig.folder / "fleet/ids").read_text().splitlines())
    return settings, ids


def run_client(rig, node, program):
    paths = {"EMBERMESH_SOCKET": f"nodes/{node}/api.sock", "PYTHONPATH": Path(__file__).parents[2] / "clients/python"}
    command = [sys.executable, "-c", CLIENT.format(rig.written_at + 60) + program]
    return rig.spawn(command, cwd=rig.folder / "fleet", env=rig.environment | paths, stdout=subprocess.PIPE, text=True)


def bodies(node):
    return [item.body for item in node.read_inbox(None).items if isinstance(item, Message)]


def temperatures(post):
    points = post.call("GET", "/v1/post/history", node=4, span_s=86_400, step_s=1)["fields"].get("temp_c", [])
    return sorted(point["mean"] for point in points)


def test_the_history_and_the_held_task_go_on(rig, stored):
    settings, _ = stored
    post = rig.start(1, settings + "[post]")
    assert (temperatures(post), post.order("held").members) == (list(range(1, 21)), {3: "held"})
    rig.start(4, settings).send(Outgoing(1, "temp_c=0"))
    eventually(lambda: temperatures(post) == list(range(21)))
    member = rig.start(3, settings)
    page = eventually(lambda: (page := member.read_inbox(None, wait_s=1)).items and page)
    assert [message.name for message in page.items] == ["file"]
    page = eventually(lambda: (later := member.read_inbox(page.next, wait_s=1)).items and later)
    assert [message.body for message in page.items] == [b"held"]


def test_the_python_client_goes_on_with_its_files(rig, stored):
    settings, _ = stored
    post = rig.start(1, settings + "[post]")
    rig.start(2, settings), rig.start(4, settings)
    run_client(rig, 4, "outbox = embermesh.Outbox('outbox.db'); time.sleep(600)")
    eventually(lambda: sorted(bodies(post)) == [b"listed-1", b"listed-2", b"listed-3", b"saved-1", b"saved-2"])
    device = run_client(rig, 2, "embermesh.run_tasks('tasks.db', lambda task: print(task, flush=True))")
    post.send(Outgoing(2, "new", "task"))
    assert ["unread" in device.stdout.readline(), "new" in device.stdout.readline()] == [True, True]


def test_a_device_skips_the_errand_that_it_ran_before_the_upgrade(rig, stored):
    settings, _ = stored
    shutil.rmtree(rig.home(1) / "data")
    rig.run("enrol", "fleet", "--replace", "1")
    post = rig.start(1, settings)
    rig.start(2, settings)
    device = run_client(rig, 2, "embermesh.run_tasks('tasks.db', lambda task: print(task, flush=True))")
    assert "unread" in device.stdout.readline()
    errand = {"to": [2], "class": "task", "lifetime_s": 2_592_000, "key": "errand", "errand": True, "text": "errand"}
    post.call("POST", "/v1/groups/messages", errand)
    post.send(Outgoing(2, "new", "task"))
    assert "new" in device.stdout.readline()


def test_the_summary_tells_of_what_damage_takes_before_the_upgrade(rig, stored):
    settings, ids = stored
    for segment in (rig.home(4) / "data").glob("v1-*.log"):
        segment.write_bytes(b"?" * segment.stat().st_size)
    sensor = rig.start(4, settings)
    assert [sensor.trace(ids[f"listed-{number}"])["state"] for number in (1, 2, 3)] == ["accepted"] * 3


def files_in(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("earlier", ["last_release", "release_0_6", "release_0_5"])
@pytest.mark.parametrize("refused", ["data", "post"])
def test_an_earlier_release_refuses_a_folder_that_this_one_has_had_and_leaves_it_as_it_is(
    rig, request, earlier, refused
):
    earlier = request.getfixturevalue(earlier)
    (rig.folder / "list.csv").write_text("node,role\n1,post\n4,sensor\n")
    for command in ["init", "fleet"], ["enrol", "fleet", "--list", "list.csv"]:
        subprocess.run([earlier, *command], cwd=rig.folder, env=rig.environment, check=True)
    shutil.copytree(rig.home(1) / "data", rig.folder / "old-data")
    post, sensor = rig.start(1, "[post]"), rig.start(4)
    sensor.send(Outgoing(1, "temp_c=41"))
    eventually(lambda: temperatures(post) == [41])
    rig.kill(1)
    if refused == "post":
        shutil.rmtree(rig.home(1) / "data")
        shutil.copytree(rig.folder / "old-data", rig.home(1) / "data")

    before, why = files_in(rig.home(1) / refused), f"{refused} is in store format 3"
    if refused == "post":
        # The node runs on, without its console and history.
        node = rig.restart(1, earlier)
        eventually(lambda: why in str(node.status()["faults"]))
        rig.kill(1)
    else:
        process = rig.spawn([earlier, "node", "--settings", "node.toml"], cwd=rig.home(1), stderr=subprocess.PIPE)
        assert why in process.communicate(timeout=PATIENCE_S)[1].decode() and process.returncode != 0
    assert files_in(rig.home(1) / refused) == before
    post = rig.restart(1, BINARY)
    assert (temperatures(post), post.status()["faults"]) == ([41], [])
    assert refused == "post" or (bodies(post), post.doubts()) == ([b"temp_c=41"], [])
