"""Stand-ins for radios, which share one simulated channel in real time. journal/modem-drivers.md gives their sources."""

from .ether import Ether, Station
from .meshcore import MeshCore
from .rnode import RNode
from .sx1262 import Sx1262

__all__ = ["Ether", "MeshCore", "RNode", "Station", "Sx1262"]
