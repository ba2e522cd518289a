#!/usr/bin/env python3
"""Messages and bundles cross a gateway both ways for a minute, while its peer comes and goes and its processes are killed.
Every report must be true, nothing that was acknowledged may be lost, and tasks must leave in order.

HOW=kills does only that. HOW=copies also restores spools from copies, and HOW=disks wipes the gateways' nodes.
WAY=second sends the exports by way of a second gateway."""

import itertools
import random

from kit import *

HOW, IS_SECOND = os.environ.get("HOW", "kills"), os.environ.get("WAY") == "second"
dice = random.Random(int(os.environ.get("SEED", "1")))
source, *edges = fleet(*["post"] * (2 + IS_SECOND))
numbers = range(1, 2 + len(edges))
own = {node: settings(it, *set(numbers) - {it}) for node, it in zip([source, *edges], numbers)}
for node, text in own.items():
    node.start(text)
SMALL = "spool_bytes = 4000000\nmax_bundle_bytes = 200000\n"
texts = [listens(top=SMALL + "gateways = [{ node = 2 }]" * IS_SECOND)]
if IS_SECOND:
    texts.insert(0, SMALL + "export.to = 'ipn:7000.3'\ngateways = [{ node = 3, reaches = ['ipn:7000'] }]")
gateways = [Gateway(f"gateway-{index}", node, text) for index, (node, text) in enumerate(zip(edges, texts))]
inbox, reports = Follower(source), Follower(source, "reports")
sent, brief, seen, offered, acknowledged = {}, set(), [], [], set()
is_stormy, is_sending = True, True


def send():
    while is_sending:
        kind = dice.choices(["reading", "task", "alert", "bulk"], [200, 6, 1, 2])[0]
        name, is_brief = b"%08d" % len(sent), dice.random() < 0.3
        query = f"to=2&class={kind}&lifetime_s={dice.randint(2, 8) if is_brief else 3600}&receipt=true"
        answer = api(source, f"/v1/files?{query}", name + random.randbytes(500_000 if kind == "bulk" else 300))
        if "id" in answer:
            sent[name] = answer["id"]
            is_brief and brief.add(name)
        time.sleep(0.005)


def be_the_peer():
    while True:
        try:
            peer = Peer(verdict=lambda found: seen.append(found) or "ack")
            until_s, transfers = time.monotonic() + dice.uniform(0.5, 6), {}
            while peer.is_open and (time.monotonic() < until_s or not is_stormy):
                is_sending and offered.extend(range(len(offered), len(offered) + 20))
                for number in set(offered) - acknowledged:
                    transfers[peer.offer(bundle((1, 3), b"%d" % number, number, created=BEGAN))] = number
                time.sleep(0.5)
                acknowledged.update(transfers[it] for it, answer in list(peer.answers.items()) if answer == "ack")
            peer.close()
        except OSError:
            pass
        time.sleep(dice.uniform(0, 6) if is_stormy else 0.2)


BEGAN = dtn_now()
for job in (send, be_the_peer):
    threading.Thread(target=job, daemon=True).start()
ends_s = time.monotonic() + 60
while time.monotonic() < ends_s:
    time.sleep(dice.uniform(1, 7))
    gateway, node = dice.choice(list(zip(gateways, edges)))
    spool, copy = f"{gateway.name}/spool", f"{gateway.name}/copy"
    if dice.random() < 0.4:
        stop(node.process, signal.SIGKILL)
        if HOW == "disks":
            shutil.rmtree(f"{node.folder}/data")
            os.mkdir(f"{node.folder}/data")
        node.start(own[node])
        continue
    stop(gateway.process, signal.SIGKILL)
    if HOW == "copies" and os.path.exists(copy):
        shutil.rmtree(spool)
        shutil.move(copy, spool)
    elif HOW == "copies":
        shutil.copytree(spool, copy)
    gateway.start()
is_sending = is_stormy = False
time.sleep(1)


def finals():
    return {it["id"]: it["outcome"] for it in list(reports.items) if it["outcome"] != "overdue"}


def is_settled():
    # After a lost disk, `in_doubt` gives way to `delivered` once the record has settled the message.
    outcomes = finals()
    is_final = lambda name, id: outcomes.get(id) == "delivered" or (name in brief and id in outcomes)
    return all(is_final(*it) for it in sent.items()) and len(acknowledged) == len(offered) == len(set(inbox.bodies()))


until(is_settled, 150)
outcomes, stamps, spans = finals(), {}, {}
for found in seen:
    offset, total = found["fragment"] or (0, len(found["payload"]))
    key = (*found["source"], *found["stamp"], total)
    spans.setdefault(key, {})[offset] = len(found["payload"])
    offset or stamps.setdefault(found["payload"][:8], {}).setdefault(key)
is_whole = lambda name: any(sum(spans[key].values()) >= key[-1] for key in stamps.get(name, ()))
tasks = [name for name in stamps if "-task-" in sent[name]]
ended = lambda outcome: [name for name, id in sent.items() if outcomes.get(id) == outcome]
ever = lambda *some: [it for it in list(reports.items) if it["outcome"] in some]
lasting = {sent[name] for name in set(sent) - brief}
faults = {
    "final, and taken back": [it["id"] for it in ever("delivered", "expired") if outcomes[it["id"]] != it["outcome"]],
    "in doubt with no disk lost": [it["id"] for it in ever("in_doubt") if it["id"] in lasting and HOW != "disks"],
    "unsettled": [id for id in sent.values() if id not in outcomes],
    "falsely delivered": [sent[name] for name in ended("delivered") if not is_whole(name)],
    "falsely expired": [sent[name] for name in ended("expired") if name in stamps],
    "lasting, and not delivered": [sent[name] for name in set(sent) - brief - set(ended("delivered"))],
    "out of order": [sent[later] for earlier, later in itertools.pairwise(tasks) if later < earlier],
    # A node that has lost its disk has lost what it had not yet copied, and an old spool forgets repeats.
    "lost on the way in": list(acknowledged - set(map(int, inbox.bodies()))) * (HOW != "disks"),
    "came in twice": [len(inbox.bodies())] * (HOW != "copies" and len(inbox.bodies()) > len(set(inbox.bodies()))),
    "left as two bundles": [sent[name] for name, keys in stamps.items() if len(keys) > 1],
}
faults = {what: (len(which), which[:2]) for what, which in faults.items() if which}
counts = {outcome: len(ended(outcome)) for outcome in ("delivered", "expired", "in_doubt")}
finish(not faults, f"{counts}, {len(acknowledged)} of {len(offered)} taken in: {faults}")
