"""How long ago a saved moment was, through restarts and clocks that are set."""

import pytest

from embermesh import moments

DATE_S = 1_800_000_000


@pytest.mark.parametrize(
    ("saved_date_s", "boot", "date_s", "expected_s"),
    [
        (DATE_S, "first", DATE_S + 86_400, 20),
        (DATE_S, "second", DATE_S + 3600, 3600),
        (DATE_S, "second", 70, 70),
        (50, "second", DATE_S, 70),
    ],
)
def test_only_a_restart_makes_it_go_by_dates_that_were_set(monkeypatch, saved_date_s, boot, date_s, expected_s):
    def set_clocks(boot, uptime_s, date_s):
        monkeypatch.setattr(moments, "_boot", lambda: boot)
        monkeypatch.setattr(moments, "_uptime_s", lambda: uptime_s)
        monkeypatch.setattr(moments.time, "time", lambda: date_s)

    set_clocks("first", 50, saved_date_s)
    moment = moments.now()
    set_clocks(boot, 70, date_s)
    assert moments.seconds_since(moment) == expected_s
