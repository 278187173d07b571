"""Tests of open bugs. Such a test must fail, and only inside `with the_bug():`."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


class BugShownError(Exception):
    """Unlike an assertion of the set-up, this is expected."""


known_issue = pytest.mark.xfail(strict=True, raises=BugShownError, reason="known issue")


@contextmanager
def the_bug(*errors: type[Exception]) -> Iterator[None]:
    """Holds the assertion of the right behaviour, and as little else as it can. `errors` show the bug too."""
    signs: tuple[type[Exception], ...] = (AssertionError, *errors)
    try:
        yield
    except signs as error:
        raise BugShownError(error) from error
