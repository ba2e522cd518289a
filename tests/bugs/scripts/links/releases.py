"""Starts a mesh that is partly upgraded. $OLD is a build of 0.5.0."""

import os

import air
import rig

METERED = "metered = true\n"


def start(roles: dict[int, str], settings: dict[int, str], upgraded: set[int]) -> dict[int, air.Station]:
    """With CONTROL=1, every node is upgraded."""
    new, old = air.BINARY, os.environ["OLD"]
    rig.BINARY = old
    nodes = air.enrol(roles)
    for number, node in nodes.items():
        air.BINARY = new if air.CONTROL or number in upgraded else old
        node.launch(settings[number])
    if air.until(lambda: all(node.is_up() for node in nodes.values()), 60) is None:
        air.unsure("the nodes did not start")
    return nodes
