"""The two ways in which a call fails."""

from typing import Any


class Error(Exception):
    """A call failed."""


class Refused(Error):
    """The node said no. `cause` is for programs, and `retry` says whether the same call can succeed later."""

    def __init__(self, problem: dict[str, Any]) -> None:
        super().__init__(problem["message"])
        self.cause: str = problem["cause"]
        self.retry: bool = problem["retry"]


class Unreachable(Error):
    """No answer came, so the call may or may not have taken effect. Send the same `Outgoing` again."""


class NotSent(Unreachable):
    """No connection was made, so this call had no effect."""
