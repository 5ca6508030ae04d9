"""Support for the expected-failure tests of the README's known issues."""


class KnownIssueError(Exception):
    """The symptom of a known issue. `xfail(raises=KnownIssueError)` accepts no other failure."""
