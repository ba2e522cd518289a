"""A batch of tasks for many devices is accepted in parts, so a crash can leave some of it on the disk."""

from concurrent.futures import ThreadPoolExecutor

from embermesh import Node

DEVICES = range(2, 2002)


def test_a_batch_that_is_retried_after_a_crash_makes_each_task_once(rig):
    post = rig.enrol("1,post\n" + "".join(f"{node},sensor\n" for node in DEVICES)).start(1)
    tasks = [{"to": node, "class": "task", "lifetime_s": 3600, "key": f"k{node}", "text": "go"} for node in DEVICES]

    def submit(client):
        return client.call("POST", "/v1/batches", body={"messages": tasks})["results"]

    with ThreadPoolExecutor() as pool:
        first_try = pool.submit(submit, Node(rig.home(1) / "api.sock", patience_s=0))
        while not (post.status()["counters"]["accepted"] > 512 or first_try.done()):
            pass
        rig.kill(1)
    post = rig.restart(1)
    kept = post.status()["on_one_disk"]
    ids = [result["id"] for result in submit(post)]
    assert len(set(ids)) == post.status()["on_one_disk"] == len(tasks)
    assert post.status()["counters"]["accepted"] == len(tasks) - kept
    assert [result["id"] for result in submit(post)] == ids
