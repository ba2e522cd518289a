"""The console's ages count the time that its post was off, as the node has measured it."""

from playwright.sync_api import expect
from rig import eventually
from test_console import log_in

from embermesh import Outgoing

# With the journal, a kill stands for a power cut, so the machine's own clock does not time it.
FAULTS = "[faults]\nclock_offset_file = 'offset'\nundo_journal = 'undo'\n"


def with_an_alert(rig, post_has_battery, post_offset_s=0):
    rig.enrol()
    (rig.home(1) / "offset").write_text(str(post_offset_s))
    post = rig.start(1, f"battery_clock = {str(post_has_battery).lower()}\n[post]\n{FAULTS}")
    rig.start(2, f"battery_clock = true\n{FAULTS}").send(Outgoing(1, "fire", "alert"))
    eventually(post.alerts)
    post.set_group("saved", [3])
    rig.kill(1)
    rig.kill(2)


def restart(rig, node, offset_s):
    (rig.home(node) / "offset").write_text(str(offset_s))
    return rig.restart(node)


def test_time_off_counts_after_a_start_on_a_clock_that_was_ahead(rig):
    with_an_alert(rig, post_has_battery=True, post_offset_s=7200)
    restart(rig, 1, 0).set_group("saved", [2])
    rig.kill(1)
    assert 1700 < restart(rig, 1, 1800).alerts()[0]["raised_s_ago"] < 2100


def test_a_clock_that_is_set_within_one_boot_ages_nothing(rig):
    post = rig.enrol().start(1, "[post]\n[faults]\nclock_offset_file = 'offset'")
    rig.start(2).send(Outgoing(1, "fire", "alert"))
    eventually(post.alerts)
    post.set_group("saved", [3])
    rig.kill(1)
    assert restart(rig, 1, 7200).alerts()[0]["raised_s_ago"] < 300


def test_a_post_whose_clock_stood_still_says_at_least_until_a_neighbour_gives_the_time(rig, page):
    with_an_alert(rig, post_has_battery=False)
    post = restart(rig, 1, 0)
    log_in(page, rig)
    expect(page.locator("#banner")).to_contain_text("at least")
    restart(rig, 2, 1800).send(Outgoing(1, "smoke", "alert"))
    eventually(lambda: len(post.alerts()) == 2)
    new_s, old_s = sorted(alert["raised_s_ago"] for alert in post.alerts())
    assert new_s < 300 and 1700 < old_s < 2100
    expect(page.locator("#banner")).not_to_contain_text("at least")
