"""Support for the expected-failure tests of the README's known issues."""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING

import pytest

if TYPE_CHECKING:
    from support.client import Completion
    from support.cluster import Cluster


class KnownIssueError(Exception):
    """The symptom of a known issue. `xfail(raises=KnownIssueError)` accepts no other failure."""


# For a test that makes its assertions on the other requests, and then calls `raise_if_late`.
may_miss_deadlines = pytest.mark.xfail(
    raises=KnownIssueError,
    strict=False,
    reason="an admitted request can miss its deadline if its worker then loses CPU time",
)


def split_late_admissions(
    cluster: Cluster, completions: Sequence[Completion], timeout_ms: float
) -> tuple[list[Completion], list[Completion]]:
    """Returns the admitted requests that missed their deadline, and all others."""

    def is_late(completion: Completion) -> bool:
        if completion.is_complete:
            return cluster.get_response_time_ms(completion) > timeout_ms
        return completion.has_deadline_error

    ended = [completion.wait_for_end() for completion in completions]
    admitted_ids = {admit["request_id"] for admit in cluster.events.find("admit")}
    late = [c for c in ended if c.request_id in admitted_ids and is_late(c)]
    return late, [c for c in ended if c not in late]


def raise_if_late(late_completions: Sequence[Completion]) -> None:
    if late_completions:
        raise KnownIssueError(f"admitted requests missed their deadline: {late_completions}")
