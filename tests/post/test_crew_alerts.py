"""A truck's crew sees the alerts that it carries."""

import json
import socket
from xml.etree import ElementTree

from playwright.sync_api import expect
from rig import PATIENCE_S, eventually

from embermesh import Alert, Outgoing

MEMBERS = "1,truck,,\n2,post,,\n3,post,,\n4,sensor,38.51,-122.71,North ridge\n5,drone,38,-122\n"


def listed(rig, *options):
    return rig.run("alerts", "--socket", rig.home(1) / "api.sock", *options).decode().splitlines()


def test_a_cut_off_truck_lists_each_alert_once_with_its_place_and_acknowledges_none(rig):
    truck, sensor, drone = rig.enrol(MEMBERS).start(1), rig.start(4), rig.start(5)
    ids = sensor.send_alert(Alert("flames 200 m north"))
    drone.send(Outgoing("any_post", '{"lat": 38.6, "lon": -122.8}', "alert"))
    drone.send(Outgoing(4, "low battery", "alert"))
    eventually(lambda: len(listed(rig)) == 3 and not (sensor.status()["on_one_disk"] or drone.status()["on_one_disk"]))
    alerts = [json.loads(line) for line in listed(rig, "--json")]
    assert {one["body"]["text"][:6]: (one["latitude"], one["checked"]) for one in alerts} == {
        "flames": (38.51, True),
        '{"lat"': (38.6, True),
        "low ba": (None, True),
    }
    for node in 4, 5, 1:
        rig.kill(node)
    rig.restart(1)
    [line] = [line for line in listed(rig) if "flames" in line]
    assert line.startswith('node 4 "North ridge" at 38.51,-122.71, ') and line.endswith(' ago: "flames 200 m north"')
    assert not truck.read_inbox(None).items
    post = rig.start(3)
    eventually(lambda: ids[3] in [entry.id for entry in post.read_inbox(None).items])


def test_its_console_and_tak_show_the_alert_once_through_a_restart(rig, page):
    with socket.socket(type=socket.SOCK_DGRAM) as tak:
        tak.bind(("127.0.0.1", 0))
        tak.settimeout(PATIENCE_S)
        truck = rig.enrol(MEMBERS).start(1, f"[post.cot]\naddress = '127.0.0.1:{tak.getsockname()[1]}'")
        sensor = rig.start(4)
        sensor.send_alert(Alert("flames 200 m north"))
        event = ElementTree.fromstring(eventually(lambda: b"ALERT" in (text := tak.recv(65_536)) and text))
    assert (event.find("point").get("lat"), event.findtext("detail/remarks")) == ("38.51", "flames 200 m north")
    page.goto(f"http://127.0.0.1:{rig.console_port}/console#token={rig.token}")
    expect(page.locator("#alerts li")).to_contain_text(["flames 200 m north"])
    rig.kill(1)
    rig.restart(1)
    sensor.send(Outgoing("any_post", "flames 100 m north", "alert"))
    eventually(lambda: any("100 m" in alert["body"]["text"] for alert in truck.alerts()))
    assert len(truck.alerts()) == 2


def test_a_drone_has_no_list_of_places_and_still_places_an_alert(rig):
    drone = rig.enrol("1,drone,,\n2,post,,\n4,sensor,38.51,-122.71\n5,sensor,38.99,-122.99\n").start(1, "[post]")
    files = [path for node in (1, 4) for path in rig.home(node).iterdir() if path.is_file()]
    assert not any(b"38.99" in path.read_bytes() for path in files)
    rig.start(4).send_alert(Alert("flames 200 m north"))
    [line] = eventually(lambda: listed(rig))
    assert line.startswith("node 4 at 38.51,-122.71, ")
    [alert] = eventually(drone.alerts)
    assert (alert["latitude"], alert["longitude"]) == (38.51, -122.71)
