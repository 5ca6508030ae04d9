"""The README's known issue of a gateway's drain. The test fails once it is fixed."""

import contextlib
import http.client

import pytest

from support.client import fetch_text
from support.known_issues import KnownIssueError


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def is_probe_successful(url):
    with contextlib.suppress(ConnectionError, http.client.HTTPException):
        return fetch_text(url)[0] == 200
    return False
