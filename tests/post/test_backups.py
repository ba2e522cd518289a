"""A backup and a restore are whole or nothing, and a restored post shows and says what it must."""

import itertools
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect
from rig import BINARY, Rig, eventually, next_entries
from test_console import log_in, state_of
from test_history import MEMBERS, read, remembered
from test_season import ask, offline

from embermesh import Node, Outgoing

Files = dict[str, bytes]
Faulty = Callable[..., subprocess.CompletedProcess[str]]
HALVES = ["data", "post"]
EDGE = {"type": "LineString", "coordinates": [[-122.7, 38.5], [-122.6, 38.6]]}


@pytest.fixture
def faulty(rig: Rig) -> Faulty:
    """Runs a command of `post` with the faults that faulty.c describes."""
    library, sound = rig.folder / "faulty.so", rig.environment
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("faulty.c")], check=True)

    def run(*words: str, **faults: int | str) -> subprocess.CompletedProcess[str]:
        rig.environment = sound | {"LD_PRELOAD": str(library)} | {name: str(it) for name, it in faults.items()}
        try:
            return offline(rig, "post", *words)
        finally:
            rig.environment = sound

    return run


def used_post(rig: Rig) -> Node:
    """It has a history, a layer, and a store of several segments."""
    post = rig.enrol(MEMBERS).start(1, "[post]")
    read(rig.start(2), 20)
    eventually(lambda: remembered(post))
    rig.kill(2)
    post.set_layer("edge", EDGE)
    post.send(Outgoing(3, os.urandom(1_200_000), "bulk"))
    return post


def files_in(folder: Path) -> Files:
    """Without what a restore works in and sets aside."""
    paths = [path.relative_to(folder) for path in folder.rglob("*") if path.is_file()]
    return {
        str(it): (folder / it).read_bytes() for it in paths if not it.parts[0].startswith(("restoring", "replaced-"))
    }


def lose(rig: Rig, *halves: str) -> None:
    rig.kill(1)
    for half in halves:
        shutil.rmtree(rig.home(1) / half)


def back_up(rig: Rig) -> None:
    assert offline(rig, "post", "backup", "backup").returncode == 0


def restore(rig: Rig, *words: str) -> Node:
    assert (done := offline(rig, "post", "restore", "backup", *words)).returncode == 0, done.stderr
    return rig.restart(1)


@pytest.mark.parametrize("fault", ["KILL_AT", "FAIL_AT"])
@pytest.mark.parametrize("has_survived", [False, True])
def test_a_restore_that_stops_at_any_write_is_whole_undone_or_refused_and_a_repeat_finishes_it(
    rig: Rig, faulty: Faulty, fault: str, has_survived: bool
) -> None:
    post, folders = used_post(rig), [rig.home(1) / half for half in HALVES]
    back_up(rig)
    post.send(Outgoing(3, "after the backup", "task"))
    lose(rig, *[] if has_survived else HALVES)
    old, words = [files_in(it) for it in folders], ["restore", "backup", *["--replace=data,post"] * has_survived]
    new = [files_in(rig.folder / "backup" / half) | {"lost": b""} for half in HALVES]
    for folder in filter(Path.exists, folders):
        shutil.copytree(folder, rig.folder / "before" / folder.name)

    def assert_sound() -> bool:
        """Returns whether the post would refuse to run."""
        found = [files_in(it) for it in folders]
        assert found in (old, new) or "restore was stopped half way" in offline(rig, "check").stderr
        # A node that ran now would accept messages, which the repeat would replace.
        assert found in (old, new) or (folders[0] / "restoring/old").exists()
        return found not in (old, new)

    refusals = 0
    for step in itertools.count(1):
        has_succeeded = faulty(*words, **{fault: step}).returncode == 0
        assert not has_succeeded or [files_in(it) for it in folders] == new
        refusals += assert_sound()
        # The repeat is stopped too, early or late.
        faulty(*words, KILL_AT=step * 7 % 150)
        assert_sound()
        assert (done := faulty(*words)).returncode == 0, done.stderr
        assert [files_in(it) for it in folders] == new and not any((it / "restoring").exists() for it in folders)
        for folder, files in zip(folders, old, strict=True):
            assert not files or files in [files_in(it) for it in folder.glob("replaced-*")]
        if has_succeeded and refusals:
            break
        for folder in folders:
            shutil.rmtree(folder)
            if has_survived:
                shutil.copytree(rig.folder / "before" / folder.name, folder)
    assert refusals > 20
    assert remembered(rig.restart(1)) == [20] and post.call("GET", "/v1/post/layers/edge") == EDGE


def test_a_backup_that_stops_at_any_write_is_whole_or_absent_and_leaves_no_draft(rig: Rig, faulty: Faulty) -> None:
    used_post(rig)
    rig.kill(1)
    (stick := rig.folder / "stick").mkdir()
    for step in itertools.count(1):
        killed = faulty("backup", "stick/killed", KILL_AT=step)
        assert killed.returncode in (0, -signal.SIGKILL)
        assert faulty("backup", "stick/next").returncode == 0
        if step == 20:
            assert "was stopped" in faulty("backup", "stick/interrupted", INTERRUPT_AT=step).stderr
        for backup in stick.iterdir():
            assert backup.name in ("killed", "next")
            assert files_in(backup).keys() == {
                "manifest.json",
                *json.loads((backup / "manifest.json").read_text())["files"],
            }
            assert files_in(backup).keys() == files_in(stick / "next").keys()
        if killed.returncode == 0:
            break
        shutil.rmtree(stick)
        stick.mkdir()
    assert step > 20 and faulty("restore", "stick/killed", "--replace=data,post").returncode == 0


@pytest.mark.usefixtures("faulty")
def test_a_backup_under_nohup_outlasts_its_terminal(rig: Rig) -> None:
    used_post(rig)
    command = ["nohup", BINARY, "post", "backup", "backup", "--settings", rig.home(1) / "node.toml"]
    environment = rig.environment | {"LD_PRELOAD": str(rig.folder / "faulty.so"), "HANG_UP_AT": "10"}
    done = subprocess.run(command, cwd=rig.folder, env=environment, capture_output=True, text=True, check=False)
    assert done.returncode == 0 and (rig.folder / "backup/manifest.json").exists(), done.stderr


def test_a_refused_restore_leaves_nothing(rig: Rig) -> None:
    used_post(rig)
    back_up(rig)
    lose(rig, *HALVES)
    (rig.home(1) / "data").mkdir()
    (rig.folder / "backup/post/history/readings.sqlite").write_text("rot")
    assert "missing or damaged" in offline(rig, "post", "restore", "backup").stderr
    assert not [*(rig.home(1) / "data").iterdir()] and not (rig.home(1) / "post").exists()


@pytest.mark.parametrize("bad", ["/data/v1-", "readings.sqlite", "/layers/", None])
def test_a_backup_saves_what_it_can_read_and_names_the_rest(rig: Rig, faulty: Faulty, bad: str | None) -> None:
    post = used_post(rig)
    task = post.send(Outgoing(3, "climb", "task"))
    lose(rig, *["post"] * (bad is None))
    done = faulty("backup", "backup", BAD_SECTOR_IN=bad or "nothing")
    assert done.returncode == 1 and ("could not be read" if bad else "it lacks") in done.stderr
    lose(rig, "data")
    assert restore(rig).trace(task)["state"] == "accepted"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root has a second user")
def test_root_restores_a_write_protected_backup_onto_a_new_card_for_the_nodes_user(rig: Rig) -> None:
    used_post(rig)
    rig.kill(1)
    subprocess.run(["chown", "-R", "4556:4556", rig.home(1)], check=True)
    back_up(rig)
    subprocess.run(["chmod", "-R", "a-w", rig.folder / "backup"], check=True)
    lose(rig, *HALVES)
    (rig.home(1) / "data").mkdir()
    assert offline(rig, "post", "restore", "backup").returncode == 0
    for half in HALVES:
        for path in rig.home(1) / half, *(rig.home(1) / half).rglob("*"):
            assert (path.stat().st_uid, path.stat().st_mode & 0o600) == (4556, 0o600), path


@pytest.mark.parametrize("how", ["restore", "restore one of 0.7.0", "copy by hand", "lose the post's folder"])
def test_the_console_shows_and_cancels_a_task_that_its_folder_never_saw(rig: Rig, page: Page, how: str) -> None:
    post, neighbour = rig.enrol(MEMBERS).start(1, "[post]"), rig.start(2)
    ask(rig, "group", "set", "ford", "2")
    back_up(rig)
    task = post.send(Outgoing(3, "photograph sector 7", "task"))
    eventually(lambda: neighbour.trace(task)["state"] != "unknown" and post.trace(task)["copies_on"])
    lose(rig, *["post"] if how == "lose the post's folder" else HALVES)
    if how == "restore one of 0.7.0":
        manifest = json.loads((path := rig.folder / "backup/manifest.json").read_text())
        files = {name: it for name, it in manifest["files"].items() if not name.endswith("from-backup")}
        path.write_text(json.dumps({name: manifest[name] for name in ("fleet", "node", "made_at")} | {"files": files}))
    if how.startswith("restore"):
        restore(rig)
    else:
        for half in HALVES * (how == "copy by hand"):
            shutil.copytree(rig.folder / "backup" / half, rig.home(1) / half)
        rig.restart(1)
    log_in(page, rig)
    expect(page.locator("#warnings")).to_contain_text("This post was restored, or lost a folder")
    page.locator("#tasks tr", has_text="photograph sector 7").get_by_role("button", name="Cancel").click()
    expect(state_of(page, "photograph")).to_have_text("overdue")
    eventually(lambda: not [*rig.home(1).glob("*/from-backup")])


def test_the_console_frees_the_tasks_behind_one_that_the_restored_post_has_lost(rig: Rig, page: Page) -> None:
    post = rig.enrol(MEMBERS).start(1, "[post]")
    ask(rig, "group", "set", "ford", "2")
    post.send(Outgoing(2, "fly north", "task"))
    back_up(rig)
    rig.kill(1)
    post, device = rig.replace_post(), rig.start(2)
    post.send(Outgoing(2, "land", "task"))
    position = device.read_inbox(next_entries(device, None).next, wait_s=0).next
    lose(rig, *HALVES)
    assert offline(rig, "post", "restore", "backup").returncode == 0
    shutil.rmtree(rig.home(1) / "post")
    rig.restart(1).send(Outgoing(2, "evacuate", "task"))
    eventually(lambda: post.status()["blocking_tasks"])
    log_in(page, rig)
    blocker = page.locator("#tasks tr", has=page.get_by_text("fly north", exact=True))
    blocker.get_by_role("button", name="Cancel").click()
    bodies = []
    while b"evacuate" not in bodies:
        position = (entries := next_entries(device, position)).next
        bodies += [it.body for it in entries.items if hasattr(it, "body")]
    assert bodies == [b"evacuate"]


def test_a_task_stays_cancelled_if_only_the_nodes_store_goes_back(rig: Rig) -> None:
    post = rig.enrol(MEMBERS).start(1, "[post]")
    task = post.send(Outgoing(2, "drop water", "task"))
    back_up(rig)
    post.cancel(task)
    ask(rig, "group", "set", "saved", "2")
    lose(rig, "data")
    restore(rig)
    eventually(lambda: post.trace(task)["state"] == "overdue")


def test_a_group_that_is_set_by_a_range_keeps_its_retired_members(rig: Rig) -> None:
    rig.enrol(MEMBERS).start(1, "[post]")
    ask(rig, "retire", "3")
    ask(rig, "group", "set", "ridge", "2-4")
    ask(rig, "retire", "--undo", "3")
    assert ask(rig, "group", "members", "ridge") == {"members": [2, 3, 4]}
