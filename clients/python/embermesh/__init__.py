"""A client of an embermesh node. It retries safely, and keeps its place in the inbox and the reports."""

from .bookmark import Bookmark, FileBookmark
from .device import run_tasks
from .errors import Error, Refused, Unreachable
from .groups import GroupMessage
from .model import Accepted, Alert, Class, Message, Order, Outgoing, Page, Quarantined, Report, Result, Skipped, View
from .node import Node
from .outbox import Outbox
from .record import Recorder

__all__ = [
    "Accepted",
    "Alert",
    "Bookmark",
    "Class",
    "Error",
    "FileBookmark",
    "GroupMessage",
    "Message",
    "Node",
    "Order",
    "Outbox",
    "Outgoing",
    "Page",
    "Quarantined",
    "Recorder",
    "Refused",
    "Report",
    "Result",
    "Skipped",
    "Unreachable",
    "View",
    "run_tasks",
]
