"""What posts that share show of a message that reaches two of them, and after a clock has leapt."""

import math
import shutil
import subprocess
import time

import pytest
from rig import eventually
from test_post_clock import FAULTS, restart
from test_sharing import MEMBERS, start_beside

from embermesh import Outgoing


def share_an_alert_after_half_an_hour_off(rig):
    rig.enrol(MEMBERS)
    first = rig.start(1, f"battery_clock = false\n[post]\n{FAULTS}")
    rig.start(4, f"battery_clock = true\n{FAULTS}").send(Outgoing(1, "fire", "alert"))
    eventually(first.alerts)
    first.set_group("saved", [4])
    rig.kill(1)
    rig.kill(4)
    restart(rig, 1, 0)
    second = rig.start(2, f"battery_clock = false\n[post]\n{FAULTS}")
    eventually(second.alerts)
    restart(rig, 4, 1800).send(Outgoing(1, "smoke", "alert"))
    eventually(lambda: len(second.alerts()) == 2)
    return first, second


def test_every_post_says_that_an_alert_may_be_older_if_its_own_was_off_for_an_unknown_time(rig):
    def are_at_least(post):
        beyond_s = post.call("GET", "/console/overview", history_s=0)["unsure_beyond_s"] or math.inf
        return sorted(it["raised_s_ago"] > beyond_s for it in post.alerts())

    posts = share_an_alert_after_half_an_hour_off(rig)
    assert [are_at_least(post) for post in posts] == [[False, True]] * 2


@pytest.mark.xfail(reason="an open bug: the age stays a lower bound, though it is now known", raises=AssertionError)
def test_an_alert_ages_at_every_post_when_its_own_learns_how_long_it_was_off(rig):
    first, second = share_an_alert_after_half_an_hour_off(rig)
    assert [max(it["raised_s_ago"] for it in post.alerts()) > 1700 for post in (first, second)] == [True, True]


@pytest.mark.xfail(reason="an open bug: release 0.5.0 keeps only the later of two edits", raises=KeyError)
def test_the_losing_edit_of_a_post_that_runs_0_5_0_is_kept(rig, release_0_5):
    def groups(post):
        return post.call("GET", "/v1/post/groups")["groups"]

    (rig.folder / "list.csv").write_text("node,role\n1,post\n2,post\n3,post\n")
    for command in ["init", "fleet"], ["enrol", "fleet", "--list", "list.csv"]:
        subprocess.run([release_0_5, *command], cwd=rig.folder, env=rig.environment, check=True)
    earlier = start_beside(rig, 1, [], "[post]", release_0_5)
    go_between, later = start_beside(rig, 2, [1], "[post]", release_0_5), start_beside(rig, 3, [2], "[post]")
    rig.kill(2)
    earlier.set_group("north", [2])
    before = groups(earlier)
    rig.nodes[1].terminate()
    rig.nodes[1].wait()
    rig.restart(2, release_0_5)
    later.set_group("north", [1, 2])
    eventually(lambda: groups(go_between))
    rig.kill(3)
    rig.restart(1, release_0_5)
    eventually(lambda: groups(earlier) != before)
    rig.restart(3)
    time.sleep(10)
    assert groups(later)["north (post 1)"]


def test_what_reaches_two_posts_is_shown_and_remembered_once(rig):
    first = rig.enrol(MEMBERS).start(1, "[post]")
    second = start_beside(rig, 2, [1], "[post]")
    rig.run("post", "add-rule", "t>60", "--socket", rig.home(1) / "api.sock")
    eventually(lambda: second.call("GET", "/v1/post/rules")["rules"])
    second.set_group("saved", [4])
    rig.kill(1)
    rig.kill(2)
    sensor = start_beside(rig, 4, [1, 2])
    sensor.send_batch([Outgoing("any_post", "t=70"), Outgoing("any_post", "fire", "alert")])
    rig.kill(4)
    shutil.copytree(rig.home(4) / "data", rig.folder / "backup")
    for node, post in (1, first), (2, second):
        shutil.rmtree(rig.home(4) / "data")
        shutil.copytree(rig.folder / "backup", rig.home(4) / "data")
        rig.restart(node)
        rig.restart(4)
        eventually(lambda post=post: len(post.alerts()) == 2 and post.history(4, "t"))
        if node == 1:
            post.acknowledge_alerts(post.alerts()[0]["number"])
        rig.kill(4)
        rig.kill(node)
    rig.restart(1)
    rig.restart(2)
    eventually(lambda: [it["acknowledged"] for it in second.alerts()] == [True, True])
    rig.restart(4).send(Outgoing("any_post", "t=20"))
    for post in first, second:
        eventually(lambda post=post: post.history(4, "t")[-1]["mean"] == 20)
        assert ([point["mean"] for point in post.history(4, "t")], len(post.alerts())) == ([70, 20], 2)
