"""The web console, in Chromium."""

import json
import os
import shutil
import signal
import struct
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect
from rig import await_growth, eventually, next_entries

from embermesh import Outgoing, Refused, Result

MARKUP = '<img src=x onerror="document.title=1"><b>bold</b> &amp;'


def log_in(page, rig, name="post 1"):
    page.goto(f"http://127.0.0.1:{rig.console_port}/console#token={rig.token}")
    expect(page.locator("#name")).to_have_text(name)


def send(page, to, text):
    page.fill("#to", to)
    page.fill("#text", text)
    page.click("#send")


def state_of(page, text, table="#tasks"):
    return page.locator(f"{table} tr", has_text=text).locator(".pill")


def alert_from(node, body):
    return node.send(Outgoing(1, body if isinstance(body, str) else json.dumps(body), "alert"))


# Brings the button's row into sight, and gives the button's middle if a finger there would press it.
AIM = """(it) => {
  const row = it.closest("li");
  if (row) {
    const [own, list] = [row, row.parentNode].map((part) => part.getBoundingClientRect());
    row.parentNode.scrollTop += Math.max(own.bottom - list.bottom, Math.min(own.top - list.top, 0));
  }
  window.wasPressed = false;
  addEventListener("click", ({ target }) => (window.wasPressed = "subject" in target.dataset), { capture: true, once: true });
  const { x, y, width, height } = it.getBoundingClientRect();
  const middle = [x + width / 2, y + height / 2];
  return document.elementFromPoint(...middle) === it && middle;
}"""


def press_when_live(button):
    """A row must stand still to be acknowledged. Playwright's own tap scrolls at each try, so it might wait for ever."""

    def is_pressed():
        if middle := button.evaluate(AIM):
            button.page.touchscreen.tap(*middle)
            return button.page.evaluate("wasPressed")

    eventually(is_pressed)


def read_and_acknowledge(row):
    press_when_live(row.get_by_text("Acknowledge"))


def take_everything(read):
    read(read(None).next, most=0)


def png(width, height, rows=b""):
    def chunk(kind, content):
        return struct.pack(">I", len(content)) + kind + content + struct.pack(">I", zlib.crc32(kind + content))

    head = struct.pack(">IIBBBBB", width, height, 8, 0, 0, 0, 0)
    return b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", head) + chunk(b"IDAT", zlib.compress(rows)) + chunk(b"IEND", b"")


def photograph(side):
    return png(side, side, b"".join(b"\0" + os.urandom(side) for _ in range(side)))


def on_map(page, across, down):
    page.locator("#map").scroll_into_view_if_needed()
    box = page.locator("#map").bounding_box()
    return box["x"] + across * box["width"], box["y"] + down * box["height"]


def painted(page, colour):
    """The left and right ends of all that the map has in one colour, as parts of its width."""
    script = """(canvas, [r, g, b]) => {
      if (!canvas.width || !canvas.height) return [];  // It has yet to be laid out.
      const { data, width } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
      const xs = [];
      for (let i = 0; i < data.length; i += 4) {
        if (data[i] === r && data[i + 1] === g && data[i + 2] === b) xs.push((i / 4) % width / width);
      }
      return xs.sort((a, b) => a - b).filter((_, i) => i === 0 || i === xs.length - 1);
    }"""
    return page.locator("#map").evaluate(script, list(bytes.fromhex(colour)))


def test_nothing_shows_without_the_token(rig, page):
    rig.enrol().start(1, "[post]")
    root = f"http://127.0.0.1:{rig.console_port}"
    for path in (
        "/console/overview?history_s=1",
        "/v1/post/tasks",
        "/v1/post/nodes.geojson",
        "/v1/post/groups",
        "/v1/post/alerts",
        "/v1/post/files",
        "/v1/post/layers",
    ):
        assert page.request.get(root + path).status == 401
    page.goto(root)
    page.fill("#token", "wrong")
    page.keyboard.press("Enter")
    expect(page.locator("#login-problem")).to_contain_text("not this post's token")
    expect(page.locator("#console")).to_be_hidden()
    page.fill("#token", rig.token)
    page.keyboard.press("Enter")
    expect(page.locator("#name")).to_have_text("post 1")
    page.click("#logout")
    expect(page.locator("#login")).to_be_visible()


def test_a_task_is_sent_cancelled_and_followed_to_its_result_and_all_text_stays_text(rig, page):
    post = rig.enrol().start(1, "[post]")
    log_in(page, rig)
    assert rig.token not in page.url
    send(page, "99", "mistyped")
    expect(page.locator("#sent")).to_contain_text("no node")
    send(page, "3", "photograph")
    expect(state_of(page, "photograph")).to_have_text("accepted")
    page.locator("#tasks tr", has_text="photograph").get_by_text("Cancel").click()
    expect(state_of(page, "photograph")).to_have_text("overdue")
    send(page, "3", MARKUP)
    expect(state_of(page, "onerror")).to_have_text("accepted")

    drone = rig.start(3)
    drone.send_batch([Outgoing(1, MARKUP), Outgoing(1, MARKUP, "alert")])
    task = eventually(lambda: [entry for entry in drone.read_inbox(None).items if getattr(entry, "body", None)])[0]
    assert task.body.decode() == MARKUP
    drone.read_inbox(task.next, most=0)
    expect(state_of(page, "onerror")).to_have_text("delivered")
    expect(state_of(page, "photograph")).to_have_text("expired")
    drone.finish(task.id, Result(False, MARKUP))
    expect(state_of(page, "onerror")).to_have_text("failed")
    page.locator("#alerts button").click()
    expect(page.get_by_text(MARKUP, exact=True)).to_have_count(5)
    assert page.locator("img:not(#viewed), .body b").count() == 0 and page.title() == "ALERT (1) node 3 · post 1"
    assert post.status()["inbox_unread"] == 2


def test_a_task_that_another_node_holds_is_handed_on_and_stays_so_through_a_restart(rig, page):
    post = rig.enrol().start(1, "[post]\nhide_controls = true")
    rig.start(3)
    post.send(Outgoing(2, "raise sample rate", "task"))
    log_in(page, rig)
    expect(state_of(page, "raise")).to_have_text("handed on")
    assert page.locator("#send:visible, #tasks button:not(.link):visible").count() == 0
    for state, count in ("handed_on", 1), ("accepted", 0):
        assert len(post.call("GET", "/v1/post/tasks", state=state)["tasks"]) == count
    rig.kill(3)
    rig.nodes[1].terminate()
    rig.nodes[1].wait()
    assert rig.restart(1).call("GET", "/v1/post/tasks")["counts"] == {"handed_on": 1}


def test_an_area_of_the_whole_fleet_becomes_a_group_and_gets_one_order(rig, page):
    sensors = "".join(f"{n},sensor,{38.4 + n // 65 / 250},{-122.8 + n % 65 / 200}\n" for n in range(2, 4163))
    post = rig.enrol("1,post,38.5,-122.7\n" + sensors).start(1, "[post]")
    log_in(page, rig)
    expect(page.locator("#legend")).to_contain_text("never 4,161")
    box = page.locator("#map").bounding_box()
    page.click("#lasso")
    page.mouse.move(box["x"] + 5, box["y"] + 5)
    page.mouse.down()
    page.mouse.move(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)
    page.mouse.up()
    page.fill("#group-name", "north-west <1>")
    page.keyboard.press("Enter")
    expect(page.locator("#to")).to_have_value("north-west <1>")
    members = post.call("GET", "/v1/post/groups/north-west%20%3C1%3E")["members"]
    assert 900 < len(members) < 1200 and all(node // 65 >= 31 and node % 65 <= 33 for node in members)

    send(page, "north-west <1>", "raise sample rate")
    expect(page.locator("#orders")).to_contain_text(f"{len(members):,} accepted")
    page.locator("#orders").get_by_text("Cancel").click()
    expect(page.locator("#orders")).to_contain_text(f"{len(members):,} overdue")
    expect(page.locator("#orders .pill")).to_have_text("cancelled")

    page.locator("#group-list").get_by_text("north-west <1>").click()
    expect(page.locator("#members")).to_have_text(", ".join(map(str, members)))
    page.locator("#group-list").get_by_text("Delete").click()
    eventually(lambda: page.wait_for_timeout(20) or not post.call("GET", "/v1/post/groups")["groups"])


def test_an_old_view_says_so_and_an_unanswered_task_is_sent_once(rig, page):
    post = rig.enrol().start(1, "[post]")
    log_in(page, rig)
    page.route("**/v1/messages", lambda route: route.fetch() and route.abort(), times=1)
    send(page, "3", "land")
    expect(page.locator("#sent")).to_contain_text("may have been accepted")
    page.click("#send")
    expect(page.locator("#sent")).to_have_text("This repeats an earlier try, so it goes only once to drone 3.")
    assert post.status()["counters"]["accepted"] == 1
    rig.kill(1)
    expect(page.locator("#pulse")).to_contain_text("no answer from the post")
    rig.restart(1)
    expect(page.locator("#pulse")).to_have_text("cut off: no neighbour is in touch")


def test_a_post_that_hangs_shows_as_that_before_any_call_has_failed(rig, page):
    rig.enrol().start(1, "[post]")
    log_in(page, rig)
    failures = []
    page.on("requestfailed", lambda request: failures.append(request))
    rig.nodes[1].send_signal(signal.SIGSTOP)
    expect(page.locator("#pulse")).to_contain_text("no answer from the post")
    assert failures == []
    rig.nodes[1].send_signal(signal.SIGCONT)
    expect(page.locator("#pulse")).to_have_text("cut off: no neighbour is in touch")


@pytest.mark.parametrize("size", [(1280, 720), (768, 1024)])
def test_an_alert_that_nobody_reads_stays_on_top_through_a_flood_and_a_crash_until_it_is_acknowledged(rig, page, size):
    post = rig.enrol("1,post,38.5,-122.7\n2,sensor,38.51,-122.71,Bald Hill\n3,sensor,38.5,-122.72\n").start(1, "[post]")
    page.set_viewport_size({"width": size[0], "height": size[1]})
    page.add_init_script(
        "window.tones = 0; OscillatorNode.prototype.start = OscillatorNode.prototype.stop = () => tones++"
    )
    log_in(page, rig)
    page.tap("#name")
    alert_from(rig.start(2), "fire on the ridge")
    expect(page).to_have_title("ALERT (1) Bald Hill (2) · post 1")
    page.wait_for_function("() => tones > 0")
    noisy = rig.start(3)
    for number in range(60):
        alert_from(noisy, f"smoke {number}")
    expect(page.locator("#banner h2")).to_have_text("61 new alerts")
    rig.kill(1)
    rig.restart(1)
    page.reload()
    fire = page.locator("#banner li", has_text="fire on the ridge")
    page.locator("#group-list").scroll_into_view_if_needed()
    expect(fire).to_be_in_viewport(ratio=1)
    expect(page.locator("#alerts li")).to_have_count(2)

    read_and_acknowledge(page.locator("#banner li", has_text="smoke 59"))
    expect(page.locator("#banner h2")).to_have_text("60 new alerts")
    read_and_acknowledge(fire)
    expect(page.locator("#banner h2")).to_have_text("59 new alerts")
    expect(page.locator("#banner li", has_text="smoke")).to_have_count(59)
    page.get_by_text("Show more").tap()
    while len(waiting := page.locator("#banner li").all()) > 1:
        press_when_live(page.locator("#banner-head button"))
        expect(page.locator("#banner li")).not_to_have_count(len(waiting))
    for row in waiting:
        read_and_acknowledge(row)
    expect(page).to_have_title("post 1")
    rig.kill(1)
    assert [alert["acknowledged"] for alert in rig.restart(1).alerts()] == [True] * 61
    page.locator("#alerts").get_by_text("59 earlier").tap()
    page.locator("#alerts").get_by_text("Older").tap()
    expect(page.locator("#alerts li")).to_have_count(60)
    assert post.status()["counters"]["delivered"] == 0


def test_an_alert_is_ringed_where_it_was_raised_and_a_wrong_position_does_not_shrink_the_map(rig, page):
    post = rig.enrol("1,post,38.5,-122.7\n2,sensor,38.5,-122.5\n3,drone,,\n4,sensor,1,1\n").start(1, "[post]")
    drone = rig.start(3)

    def fly_to(longitude):
        drone.send(Outgoing(1, json.dumps({"lat": 38.5, "lon": longitude})))
        eventually(
            lambda: (post.call("GET", "/v1/post/nodes/3")["geometry"] or {}).get("coordinates") == [longitude, 38.5]
        )

    fly_to(-122.65)
    alert_from(drone, "fire")
    eventually(post.alerts)
    fly_to(-122.52)
    drone.send(Outgoing(1, json.dumps({"lat": 0, "lon": 0})))
    eventually(lambda: '"lon": 0' in post.call("GET", "/v1/post/nodes/3")["properties"]["reading_text"])
    log_in(page, rig)
    expect(page.locator("#alerts")).to_contain_text("38.50000, -122.65000")
    expect(page.locator("#outside")).to_have_text("1 node outside this view")
    (left, right), (west, east) = painted(page, "ff5c6c"), painted(page, "4fd6a3")
    assert 0.24 < left < right < 0.31 and west < 0.06 and east > 0.85


def test_a_replacement_post_shows_an_alert_that_is_in_doubt_as_a_possible_repeat(rig, page):
    rig.enrol()
    sensor = rig.start(2)
    sent = alert_from(sensor, "fire")
    shutil.rmtree(rig.home(1) / "data")
    rig.run("enrol", "fleet", "--replace", "1")
    post = rig.start(1, "[post]")
    log_in(page, rig)
    expect(page.locator("#banner li")).to_contain_text("fire possible repeat")
    assert post.doubts() == [sent]


def test_a_task_goes_to_whom_the_page_says(rig, page):
    sensors = "".join(f"{n},sensor,38.5,{-122.7 + east / 100}\n" for n, east in {3: 7, 4: 8, 5: 10, 6: 5}.items())
    post = rig.enrol("1,post,38.5,-122.7\n2,sensor,38.5,-122.69,Bald Hill\n" + sensors).start(1, "[post]")
    alert_from(rig.start(2), "fire")
    log_in(page, rig)
    expect(page.locator("#banner")).to_be_visible()

    def tasked(text):
        page.click("#send")
        expect(page.locator("#text")).to_have_value("")
        return sorted(it["to"] for it in post.call("GET", "/v1/post/tasks")["tasks"] if it["body"]["text"] == text)

    page.touchscreen.tap(*on_map(page, 0.5, 0.5))
    expect(page.locator("#send")).to_have_text("Send to sensor 6")
    page.fill("#text", "first")
    page.click("#lasso")
    page.mouse.move(*on_map(page, 0.6, 0.3))
    page.mouse.down()
    page.mouse.move(*on_map(page, 0.99, 0.7))
    page.mouse.up()
    expect(page.locator("#selected")).to_have_text("3 nodes selected")
    expect(page.locator("#send")).to_have_text("Send to 3 nodes")
    assert tasked("first") == [3, 4, 5]

    page.fill("#to", " Node 4")
    page.fill("#text", "second")
    for list_of_alerts in "#alerts", "#banner":
        page.locator(list_of_alerts).get_by_text("Bald Hill").click()
    page.mouse.click(*on_map(page, 0.5, 0.5))
    expect(page.locator("#node h2")).to_have_text("sensor 6")
    assert tasked("second") == [4]
    page.fill("#to", "bald  hill")
    page.fill("#text", "third")
    assert tasked("third") == [2]
    for typed, complaint in (
        ("99999999999", "knows no node 99999999999"),
        ("3,004", "one node or two"),
        ("-3", "no node or group"),
    ):
        send(page, typed, "never")
        expect(page.locator("#sent")).to_contain_text(complaint)
    assert post.status()["counters"]["accepted"] == 5


def test_what_the_application_took_just_before_a_crash_still_shows(rig):
    post, drone = rig.enrol().start(1, "[post]"), rig.start(3)
    position = None
    for round in range(4):
        task = post.send(Outgoing(3, f"task {round}", "task"))
        position = next_entries(drone, position).next
        drone.read_inbox(position, most=0)
        drone.finish(task, Result(False, f"result {round}"))
        latest = drone.send(Outgoing(1, f"reading {round}"))
        # Not by their number, since the last round's may come again after the crash.
        eventually(lambda task=task: any(it.id == task and it.result for it in post.read_reports(None).items))
        eventually(lambda latest=latest: any(it.id == latest for it in post.read_inbox(None).items))
        take_everything(post.read_reports)
        take_everything(post.read_inbox)
        rig.kill(1)
        rig.restart(1)
        eventually(lambda latest=latest: post.call("GET", "/v1/post/nodes/3")["properties"]["reading_id"] == latest)
        eventually(lambda round=round: post.call("GET", "/v1/post/tasks")["tasks"][0]["result"] == f"result {round}")


def test_pictures_show_and_are_bounded_and_other_files_are_only_listed(rig, page):
    post, drone = rig.enrol().start(1, "[post]\npicture_bytes = 600000"), rig.start(3)
    script = b'<svg xmlns="http://www.w3.org/2000/svg" onload="document.title=1"/>'
    bodies = [photograph(500), script, png(50_000, 50_000), os.urandom(200_000), photograph(501), photograph(502)]
    ids = []
    for body in bodies:
        ids.append(drone.send(Outgoing(1, body, "bulk")))
        eventually(lambda: post.status()["inbox_unread"] == 1)
        take_everything(post.read_inbox)
    rig.kill(1)
    rig.restart(1)
    log_in(page, rig)
    expect(page.locator("#files li")).to_have_count(6)
    expect(page.locator("#files img")).to_have_count(2)
    expect(page.locator("#files li").first).to_contain_text("node 3")
    expect(page.locator("#files li").first).to_contain_text("253 kB")
    page.locator("#files img").first.tap()
    expect(page.locator("#viewed")).to_have_js_property("naturalWidth", 502)
    assert page.title() == "post 1"

    assert [(file["id"], file["body"]["bytes"]) for file in post.files()][::-1] == list(
        zip(ids, map(len, bodies), strict=True)
    )
    assert sorted(os.listdir(rig.home(1) / "post/pictures")) == sorted(ids[-2:])
    assert post.picture(ids[-1]) == rig.run("post", "picture", ids[-1], "-s", rig.home(1) / "api.sock") == bodies[-1]
    for gone in ids[:4]:
        with pytest.raises(Refused, match="no picture"):
            post.picture(gone)


def test_a_layer_is_drawn_and_kept_and_a_file_that_is_not_one_is_named(rig, page):
    post = rig.enrol().start(1, "[post]")
    log_in(page, rig)

    def add(name, content):
        page.set_input_files("#layer-file", {"name": name, "mimeType": "text/plain", "buffer": content.encode()})

    for content, complaint in [
        ("<kml/>", "It is not GeoJSON"),
        ('{"type": "Point", "coordinates": [526000, 4261000]}', "WGS 84"),
        ('{"type": "Polygon", "coordinates": [[38.5, -122.7]]}', "not a longitude"),
        ('{"type": "FeatureCollection", "features": []}', "nothing to draw"),
    ]:
        add("edge.geojson", content)
        expect(page.locator("#map-problem")).to_contain_text(complaint)
    assert not painted(page, "6cb6ff")
    ring = [[-122.708, 38.502, 310], [-122.702, 38.502, 300], [-122.702, 38.508, 290], [-122.708, 38.502, 310]]
    sector = {"type": "Feature", "properties": {"Name": MARKUP}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
    add("sector <7>.geojson", "\ufeff" + json.dumps(sector))
    expect(page.locator("#layers")).to_contain_text("sector <7>")
    rig.kill(1)
    rig.restart(1)
    page.reload()
    eventually(lambda: painted(page, "6cb6ff"))
    page.locator("#layers button").click()
    expect(page.locator("#layers")).to_be_hidden()
    post.set_layer("a/b", sector)
    post.remove_layer("a/b")
    assert os.listdir(rig.home(1) / "post/layers") == []


def test_the_post_shows_every_alert_and_picture_once_under_load_while_it_is_killed(rig):
    post = rig.enrol().start(1, "[post]")
    sensor, drone, enough = rig.start(2), rig.start(3), threading.Event()
    readings, alerts, pictures, taken = [], [], {}, []

    def send():
        while not enough.wait(0.05):
            readings.extend(sensor.send_batch([Outgoing(1, f"{number:300}") for number in range(100)]))
            if len(readings) % 300 == 0:
                alerts.append(alert_from(drone, "fire"))
                body = photograph(300)
                pictures[drone.send(Outgoing(1, body, "bulk"))] = body

    def take():
        position = None
        while not enough.is_set():
            page = post.read_inbox(position, wait_s=0.2)
            position = page.next
            taken.extend(entry.id for entry in page.items)

    with ThreadPoolExecutor() as pool:
        work = [pool.submit(send), pool.submit(take)]
        try:
            for _ in range(6):
                await_growth(taken, 1000)
                rig.kill(1)
                rig.restart(1)
        finally:
            enough.set()
        for one in work:
            one.result()
    eventually(lambda: len(post.alerts(most=10_000)) >= len(alerts) and len(post.files(most=1000)) >= len(pictures))
    assert sorted(alert["id"] for alert in post.alerts(most=10_000)) == sorted(alerts)
    assert {file["id"]: post.picture(file["id"]) for file in post.files(most=1000)} == pictures
    eventually(lambda: post.call("GET", "/v1/post/nodes/2")["properties"]["reading_id"] == readings[-1])
    print(f"{len(readings)} readings, {len(alerts)} alerts and as many pictures")


def test_on_a_tablet_an_alert_reads_as_its_fields_and_covers_nothing_that_it_leads_to(rig, page):
    post = rig.enrol("1,post,38.5,-122.7\n2,sensor,38.6,-122.6,Mark West Ridge\n").start(1, "[post]")
    alert_from(rig.start(2), '{"fire": "<b>east</b>", "serial": 12345678901234567891}')
    page.set_viewport_size({"width": 1024, "height": 600})
    log_in(page, rig)
    expect(page.locator("#banner .body")).to_have_text("fire: <b>east</b> · serial: 12345678901234567891")
    page.fill("#find", "west")
    expect(page.locator("#names option")).to_have_attribute("value", "Mark West Ridge (2)")
    page.fill("#find", "")
    page.locator("#group-list").scroll_into_view_if_needed()
    page.locator("#banner .link").tap()
    banner = page.locator("#banner").bounding_box()
    assert page.locator("#find").bounding_box()["y"] >= banner["y"] + banner["height"]
    for _ in range(5):
        page.click("#zoom-in")
    expect(page.locator("#outside")).to_have_text("1 node outside this view")
    for call in lambda: post.alerts(node="ridge"), lambda: post.acknowledge_alerts("all"):
        with pytest.raises(Refused, match="expected a whole number"):
            call()
    page.locator("#group-list").scroll_into_view_if_needed()
    rig.kill(1)
    expect(page.locator("#pulse.bad")).to_be_in_viewport()
