"""Every error but `OutcomeUnknownError` and `BatchError` means that nothing was written, or will be."""

from collections.abc import Sequence
from typing import Any


class RingkeepError(Exception):
    """The base of this package's errors."""


class UnavailableError(RingkeepError):
    """No node served the request in time. It is safe to call again."""


class ClosedError(UnavailableError, ValueError):
    """The client was closed, before the call or during it."""


class OutcomeUnknownError(RingkeepError):
    """The write may have taken effect, or may yet. To call again would be a second write."""


class RefusedError(RingkeepError):
    """The same request would be refused again. `status` and `code` are the node's."""

    def __init__(self, detail: str, status: int, code: str) -> None:
        super().__init__(detail, status, code)
        self.detail, self.status, self.code = detail, status, code

    def __str__(self) -> str:
        return f"{self.detail} ({self.status} {self.code})"


class ConditionFailedError(RefusedError):
    """The record was not as `if_version` or `if_absent` requires."""


class WrongKindError(RefusedError):
    """A set was taken for a plain value or the reverse, or a counter is no number."""


class BatchError(RingkeepError):
    """Some writes of a batch failed. `outcomes` has each write's result or error, in order."""

    def __init__(self, outcomes: Sequence[object]) -> None:
        super().__init__(outcomes)
        self.outcomes = outcomes

    def __str__(self) -> str:
        errors = [it for it in self.outcomes if isinstance(it, RingkeepError)]
        return f"{len(errors)} of {len(self.outcomes)} writes failed, the first with {errors[0]!r}"


def refusal(problem: dict[str, Any]) -> RefusedError:
    kinds = {"condition_failed": ConditionFailedError, "wrong_kind": WrongKindError}
    return kinds.get(problem["code"], RefusedError)(problem["detail"], problem["status"], problem["code"])
