"""Starts, drives and observes real kvhandoff processes for the system tests."""

import pytest

pytest.register_assert_rewrite(
    "support.client",
    "support.cluster",
    "support.deadlines",
    "support.promises",
)
