"""Real posts share one picture, through crashes, a replacement and wrong clocks."""

import json
import random
import shutil
import socket

from playwright.sync_api import expect
from rig import BINARY, eventually, free_port
from test_console import log_in, press_when_live

from embermesh import Alert, Outgoing, Result

MEMBERS = "1,post,38.5,-122.7\n2,post,38.6,-122.7\n3,post,38.7,-122.7\n4,sensor,,,Ridge\n"
YEAR_S = 365 * 86_400


def start_beside(rig, node, peers, settings="", binary=BINARY):
    """Starts a node that hears these, and not the first."""
    rig.radios[node] = f"127.0.0.1:{free_port(socket.SOCK_DGRAM)}"
    radio = f"rate_bps = 50000000\nmtu = 1400\nbind = '{rig.radios[node]}'\npeers = {[rig.radios[it] for it in peers]}"
    (rig.home(node) / "node.toml").write_text(f"{settings}\n[radios.field]\n{radio}\n")
    return rig.restart(node, binary)


def earn_health(node, post):
    """So many bytes of readings pay for a report."""
    node.send_batch([Outgoing(post, bytes(300)) for _ in range(20)])


def chain(rig):
    """Three posts with different clocks stand in a row, with the sensor at its end."""
    nodes = [rig.enrol(MEMBERS).start(1, "[post]")]
    for node, offset_s in (2, YEAR_S), (3, -3600):
        (rig.home(node) / "offset").write_text(str(offset_s))
        nodes.append(start_beside(rig, node, [node - 1], "[post]\n[faults]\nclock_offset_file = 'offset'"))
    return *nodes, start_beside(rig, 4, [3])


def view(post):
    sensor, layers = post.call("GET", "/v1/post/nodes/4"), post.call("GET", "/v1/post/layers")["layers"]
    return {
        "reading": sensor["properties"]["reading_text"],
        "place": sensor["geometry"] and sensor["geometry"]["coordinates"],
        "gauges": (post.fleet_health(node=4)[0]["health"] or {}).get("gauges"),
        "alerts": sorted((it["body"]["text"], (it["acknowledged_by"] or {}).get("name", "")) for it in post.alerts()),
        "groups": post.call("GET", "/v1/post/groups")["groups"],
        "layers": list(layers),
        "rules": post.call("GET", "/v1/post/rules")["rules"],
        "tasks": [(it["from"], it["state"], it["result"]) for it in post.call("GET", "/v1/post/tasks")["tasks"]],
    }


def test_all_posts_show_the_same_and_a_replaced_one_gets_it_back(rig, page):
    *posts, sensor = chain(rig)
    dice = random.Random(1)
    edge = {"type": "LineString", "coordinates": [[dice.randint(1, 9999) / 128, 38.5] for _ in range(60_000)]}
    posts[0].set_layer("edge", edge)
    posts[1].set_group("north", [4])
    rig.run("post", "add-rule", "temp_c>60", "--socket", rig.home(1) / "api.sock")
    eventually(lambda: view(posts[2])["rules"])
    reading = json.dumps({"temp_c": 71.5, "lat": 38.8, "lon": -122.6})
    sensor.set_health(battery=9)
    earn_health(sensor, 3)
    sensor.send(Outgoing(3, reading))
    sensor.send_alert(Alert("flames"))
    task = posts[0].send(Outgoing(4, "look", "task"))
    sensor.read_inbox(eventually(lambda: (it := sensor.read_inbox(None)).items and it.next), most=0)
    sensor.finish(task, Result(True, "looked"))
    log_in(page, rig)
    page.fill("#operator", "Ana")
    press_when_live(page.locator("#banner li", has_text="flames").locator("[data-action=acknowledge]"))
    expected = {
        "reading": reading,
        "place": [-122.6, 38.8],
        "gauges": {"battery": 9},
        "alerts": [("flames", "Ana"), ("temp_c is 71.5 (rule: temp_c > 60)", "")],
        "groups": {"north": 1},
        "layers": ["edge"],
        "rules": ["temp_c > 60"],
        "tasks": [(1, "done", "looked")],
    }
    eventually(lambda: all(view(post) == expected for post in posts))
    expect(page.locator("#alerts")).to_contain_text("temp_c is 71.5")

    rig.kill(3)
    rig.replace_post()
    eventually(lambda: view(posts[0]) == expected)
    assert posts[0].call("GET", "/v1/post/layers/edge") == edge
    assert posts[0].call("GET", "/v1/post/nodes/4")["properties"]["reading_s_ago"] < 1800
    eventually(lambda: "temp_c" in posts[0].call("GET", "/v1/post/history", node=4)["fields"])


def test_a_post_that_was_cut_off_or_restored_goes_on_working_and_undoes_nothing(rig, page):
    first, second, third, _ = chain(rig)
    first.set_group("gone", [4])
    eventually(lambda: view(third)["groups"])
    third.set_group("kept", [4])
    rig.kill(3)
    shutil.copytree(rig.home(3) / "post", rig.folder / "backup")
    rig.restart(3).call("DELETE", "/v1/post/groups/gone")
    eventually(lambda: view(first)["groups"] == {"kept": 1})

    rig.kill(2)
    rig.kill(3)
    shutil.rmtree(rig.home(3) / "post")
    shutil.copytree(rig.folder / "backup", rig.home(3) / "post")
    rig.restart(3).set_group("east", [4])
    third.send(Outgoing(4, "from the third", "task"))
    first.set_group("west", [4])
    rig.restart(2)
    eventually(lambda: all(set(view(post)["groups"]) == {"kept", "east", "west"} for post in (first, second, third)))
    log_in(page, rig)
    expect(page.locator("#tasks tr", has_text="from the third")).to_contain_text("by post 3")
    expect(page.locator("#tasks [data-action=cancelTask]")).to_have_count(0)
    assert first.call("GET", "/v1/post/tasks", **{"from": 1})["tasks"] == []


def test_what_two_posts_knew_under_0_4_0_is_all_shared(rig):
    settings = rig.unpack("0.4.0-two-posts") + "[post]"
    first, second, _ = (start_beside(rig, node, peers, settings) for node, peers in ((1, []), (2, [1]), (4, [2])))
    eventually(lambda: len(view(first)["layers"]) == len(view(first)["groups"]) == 2 and view(first) == view(second))
    shown = view(first)
    assert (list(shown["groups"]), shown["layers"]) == (["north", "north (post 1)"], ["edge", "edge (post 1)"])
    assert (shown["reading"], len(shown["tasks"])) == ("t=41", 1)
    alerts = sorted((it["body"]["text"], it["acknowledged"]) for it in second.alerts())
    assert alerts == [("seen", True), ("unseen", False)]
