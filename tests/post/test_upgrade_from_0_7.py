"""A post goes on with the folders and the backup that 0.7.0 wrote. fixtures/README.md says what is in them."""

import json
import shutil

import pytest
import test_alarms
from rig import eventually, next_entries
from test_alarms import at_post

server = test_alarms.server


def listed(rig, what):
    return [json.loads(line) for line in at_post(rig, what, "--json").stdout.splitlines()]


@pytest.mark.parametrize("restored", [False, True], ids=["its folders", "its backup"])
def test_nothing_is_lost_and_the_alarm_that_waited_is_paged(rig, server, restored):
    settings = rig.unpack("0.7.0", "third")
    posts_settings = f"{settings}[post]\n{server.settings()}"
    if restored:
        rig.start(1, posts_settings).status()
        rig.kill(1)
        for folder in "data", "post":
            shutil.rmtree(rig.home(1) / folder)
        rig.run("post", "restore", "--settings", rig.home(1) / "node.toml", "fleet/backup")
    server.start()
    post = rig.restart(1) if restored else rig.start(1, posts_settings)
    eventually(lambda: "unpaged" in str(server.taken()))
    alerts = {alert["body"]["text"]: alert["acknowledged"] for alert in listed(rig, "alerts")}
    assert alerts == {"seen": True, "unpaged": False}
    assert "temp_c > 60" in at_post(rig, "rules").stdout
    assert "water" in at_post(rig, "layers").stdout
    points = post.call("GET", "/v1/post/history", node=2, span_s=86_400, step_s=1)["fields"]["temp_c"]
    assert [point["mean"] for point in points] == [41]
    assert [node["node"] for node in listed(rig, "health") if "retired" in node.values()] == [3]
    assert [task.body for task in next_entries(rig.start(4, settings), None).items] == [b"waiting"]
