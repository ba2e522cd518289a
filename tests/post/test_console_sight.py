"""The console keeps in sight what an operator must see, in its right place and with its right age."""

import json
import signal

import pytest
from playwright.sync_api import expect
from rig import eventually
from test_console import alert_from, log_in, on_map, painted, photograph, press_when_live, send
from test_console_truth import unacknowledged
from test_console_visible import await_legible

from embermesh import Outgoing, Refused

FLEET = "1,post,38.5,-122.7\n2,sensor,38.5,-122.5,Bald Hill\n3,drone,,,Kite\n4,sensor,38.5,-122.6\n"
BLUE = "6cb6ff"
WHOLLY_IN_SIGHT = """(rows) => rows.filter((row) => {
  const [own, list] = [row, row.parentNode].map((it) => it.getBoundingClientRect());
  return own.top >= list.top - 5 && own.bottom <= list.bottom + 5;
}).map((row) => row.querySelector(".body").textContent)"""


def fly(post, drone, longitude):
    sent = drone.send(Outgoing(1, json.dumps({"lat": 38.5, "lon": longitude})))
    eventually(lambda: post.call("GET", "/v1/post/nodes/3")["properties"].get("reading_id") == sent)


@pytest.mark.parametrize("fire_is_first", [False, True])
@pytest.mark.parametrize("size", [(1280, 800), (768, 1024), (390, 700)])
def test_no_alert_is_acknowledged_unseen_and_the_banner_counts_those_out_of_sight(rig, page, size, fire_is_first):
    post, sensor = rig.enrol(FLEET).start(1, "[post]"), rig.start(2)
    page.set_viewport_size({"width": size[0], "height": size[1]})
    log_in(page, rig)
    batches = [[f"battery {number}" for number in range(12)], ["FIRE"]]
    for batch in batches[::-1] if fire_is_first else batches:
        for text in batch:
            alert_from(sensor, text)
        expect(page.locator("#banner li", has_text=batch[-1])).to_be_attached()
    expect(page.locator("#banner li")).to_have_count(13)
    seen = page.locator("#banner li").evaluate_all(WHOLLY_IN_SIGHT)
    expect(page.locator("#banner-hidden")).to_contain_text(f"{13 - len(seen)} alerts out of sight")
    await_legible(page.locator("#banner"), "FIRE")
    press_when_live(page.get_by_text(f"Acknowledge these {len(seen)}"))
    expect(page.locator("#banner li")).to_have_count(13 - len(seen))
    assert unacknowledged(post) == sorted({*batches[0], "FIRE"} - set(seen))


def test_a_page_from_before_the_post_was_replaced_acknowledges_no_other_alert(rig, page):
    rig.enrol(FLEET).start(1, "[post]")
    sensor = rig.start(2)
    for text in "battery low", "door open":
        alert_from(sensor, text)
    log_in(page, rig)
    expect(page.locator("#banner li")).to_have_count(2)
    # The page stands still for as long as its question is open, and here for as long as its request is held.
    held = []
    page.route("**/alerts/acknowledge", lambda route: held.append(route))
    press_when_live(page.get_by_text("Acknowledge all"))
    eventually(lambda: page.title() and held)
    rig.kill(2)
    post = rig.replace_post()
    alert_from(rig.start(4), "FIRE")
    eventually(lambda: "FIRE" in unacknowledged(post))
    assert held[0].fetch().ok
    assert [alert["acknowledged"] for alert in post.alerts()] == [False]


def test_the_end_of_a_long_alert_is_in_sight_with_its_button(rig, page):
    rig.enrol().start(1, "[post]")
    alert_from(rig.start(2), "smoke\n" * 30 + "FIRE")
    log_in(page, rig)
    expect(page.locator("#banner-hidden")).to_contain_text("1 alert out of sight")
    words, button = (page.locator(f"#banner li {part}").bounding_box() for part in (".body", "> button:last-child"))
    assert words["y"] + words["height"] <= button["y"] + button["height"]


def test_a_drones_alert_is_marked_where_it_was_raised_and_not_where_the_drone_is(rig, page):
    post, drone = rig.enrol(FLEET).start(1, "[post]"), rig.start(3)
    page.add_init_script("window.labels = []; CanvasRenderingContext2D.prototype.fillText = (it) => labels.push(it)")
    alert_from(drone, '{"humidity": NaN, "lat": 38.5, "lon": -122.65}')
    eventually(post.alerts)
    fly(post, drone, -122.52)
    log_in(page, rig)
    page.wait_for_function("() => labels.includes('alert from Kite')")
    page.locator("#banner li .link").click()
    left, right = eventually(lambda: painted(page, BLUE))
    assert 0.23 < left < right < 0.32


def test_an_acknowledged_alert_does_not_cover_one_that_waits_and_a_repeated_one_shows_its_first_age(rig, page):
    post, sensor = rig.enrol().start(1, "[post]"), rig.start(2)
    alert_from(sensor, "fire")
    eventually(lambda: post.alerts() and post.alerts()[0]["raised_s_ago"] > 5)
    for text in "fire", "battery low":
        alert_from(sensor, text)
    log_in(page, rig)
    press_when_live(page.locator("#banner li", has_text="battery").get_by_text("Acknowledge"))
    expect(page.locator("#banner li")).to_have_count(1)
    expect(page.locator("#alerts .body")).to_have_text("fire")
    first, last = (int(word) for word in page.inner_text("#banner li .note").split()[1:] if word.isdigit())
    assert first >= last + 4


@pytest.mark.parametrize("how", ["killed", "frozen", "new token", "node hangs"])
def test_a_page_that_can_hear_of_no_alerts_is_loud(rig, page, how):
    rig.enrol().start(1, "[post]")
    page.add_init_script(
        "window.tones = 0; OscillatorNode.prototype.start = OscillatorNode.prototype.stop = () => tones++"
    )
    log_in(page, rig)
    page.tap("#name")
    assert page.evaluate("tones") == 0
    if how == "node hangs":
        page.route("**/overview?*", lambda route: route.fulfill(json=route.fetch().json() | {"status_s_ago": 60}))
    else:
        rig.nodes[1].send_signal(signal.SIGSTOP) if how == "frozen" else rig.kill(1)
    if how == "new token":
        rig.secret(1, "token", rig.token[::-1])
        rig.restart(1)
    expect(page).to_have_title("NO CONTACT · post 1")
    page.wait_for_function("() => tones > 0")
    page.click("#hush")
    expect(page.locator("#hush")).to_be_hidden()
    page.unroute_all(behavior="ignoreErrors")
    if how == "killed":
        rig.restart(1)
        expect(page).to_have_title("post 1")


def test_a_page_is_loud_while_its_posts_store_is_away_and_shows_the_alert_that_waited(rig, page):
    rig.enrol().start(1, "[post]")
    sensor = rig.start(2)
    log_in(page, rig)
    data = rig.home(1) / "data"
    away = data.rename(rig.folder / "away")
    alert_from(sensor, "fire")
    expect(page).to_have_title("NO CONTACT · post 1")
    expect(page.locator("#pulse")).to_contain_text("disk")
    away.rename(data)
    expect(page).to_have_title("ALERT (1) node 2 · post 1")


def test_a_picture_is_announced_has_its_time_and_place_and_gives_way_to_the_map(rig, page):
    post, drone = rig.enrol(FLEET).start(1, "[post]"), rig.start(3)
    log_in(page, rig)
    fly(post, drone, -122.65)
    drone.send(Outgoing(1, photograph(50), "bulk"))
    page.get_by_text("New picture from Kite (3)").click()
    expect(page.locator("#viewer-caption")).to_contain_text(" ago · 38.50000, -122.65000")
    expect(page.locator("#new-file")).to_be_hidden()
    alert_from(drone, "fire")
    page.locator("#banner li .link").click()
    expect(page.locator("#viewer")).to_be_hidden()


def test_an_upright_tablet_shows_a_tapped_node_with_its_alerts_and_files(rig, page):
    post, sensor = rig.enrol(FLEET).start(1, "[post]"), rig.start(4)
    alert_from(sensor, "fire")
    sensor.send(Outgoing(1, photograph(50), "bulk"))
    eventually(lambda: post.alerts() and post.files())
    post.acknowledge_alerts(post.alerts()[0]["number"])
    page.set_viewport_size({"width": 768, "height": 1024})
    log_in(page, rig)
    page.touchscreen.tap(*on_map(page, 0.5, 0.5))
    for part in "#node", "#alerts li":
        expect(page.locator(part)).to_be_in_viewport(ratio=1)
    expect(page.locator("#files img")).to_be_in_viewport()


def test_a_double_click_selects_a_node_and_a_task_to_another_still_shows_by_name(rig, page):
    rig.enrol(FLEET).start(1, "[post]")
    log_in(page, rig)
    page.mouse.move(*on_map(page, 0.5, 0.5))
    page.locator("#map").evaluate("(map) => map.addEventListener('pointerup', () => map.style.height = '150%')")
    page.mouse.dblclick(*on_map(page, 0.5, 0.5), delay=40)
    expect(page.locator("#node h2")).to_have_text("sensor 4")
    send(page, "Bald Hill", "wake")
    expect(page.locator("#tasks .link")).to_have_text("Bald Hill (2)")


def test_a_group_cannot_take_a_nodes_name_and_a_broken_link_asks_for_the_token(rig, page):
    post = rig.enrol(FLEET).start(1, "[post]")
    page.goto(f"http://127.0.0.1:{rig.console_port}/console#token=abc%")
    expect(page.locator("#login-problem")).to_contain_text("not this post's token")
    log_in(page, rig)
    page.fill("#find", "2, 4")
    page.keyboard.press("Enter")
    page.fill("#group-name", "bald hill")
    page.keyboard.press("Enter")
    expect(page.locator("#group-problem")).to_contain_text("already means Bald Hill (2)")
    assert post.call("GET", "/v1/post/groups")["groups"] == {}


def test_a_layer_with_an_empty_point_is_drawn_and_a_large_one_is_told_what_helps(rig, page):
    post = rig.enrol().start(1, "[post]")
    points = [{"type": "Point", "coordinates": at} for at in ([], [-122.705, 38.505])]
    post.set_layer("spots", {"type": "GeometryCollection", "geometries": points})
    log_in(page, rig)
    eventually(lambda: painted(page, BLUE))
    with pytest.raises(Refused, match="simplify"):
        post.set_layer("edge", {"type": "LineString", "coordinates": [[-122.123456789, 38.123456789]] * 200_000})
