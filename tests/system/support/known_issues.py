"""Support for the expected-failure tests of docs/known-issues.md."""


class KnownIssueError(Exception):
    """The symptom of a known issue. `xfail(raises=KnownIssueError)` accepts no other failure."""
