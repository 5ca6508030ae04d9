"""A file to which several processes append, and which may be renamed, removed or truncated."""

import contextlib
import os
from pathlib import Path


class EventFile:
    """This process's first line in each file at `path` is `header`. Methods raise OSError."""

    def __init__(self, path: Path, header: bytes) -> None:
        self._path = path.absolute()
        self._header = header
        self._descriptor = self._open_file()
        # None until the header is written.
        self._header_offset: int | None = None

    def write_line(self, line: bytes) -> None:
        if self._header_offset is not None and self._is_rotated():
            # Without a new file, the old one is better than none.
            with contextlib.suppress(OSError):
                descriptor = self._open_file()
                self.close()
                self._descriptor, self._header_offset = descriptor, None
        data = line if self._header_offset is not None else self._header + line
        # One write for each line, because all ranks append to the same file.
        byte_count = os.write(self._descriptor, data)
        if self._header_offset is None:
            end = os.lseek(self._descriptor, 0, os.SEEK_CUR) if self._path.is_file() else byte_count
            self._header_offset = end - byte_count

    def close(self) -> None:
        os.close(self._descriptor)

    def _open_file(self) -> int:
        return os.open(self._path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o666)

    def _is_rotated(self) -> bool:
        """The size would not show a truncation after which other processes have written more."""
        if self._path.exists() and not self._path.is_file():  # A pipe or a device.
            return False
        try:
            with self._path.open("rb", buffering=0) as file:
                header = os.pread(file.fileno(), len(self._header), self._header_offset or 0)
                is_same_file = os.path.sameopenfile(file.fileno(), self._descriptor)
        except OSError as error:
            return isinstance(error, FileNotFoundError)
        return header != self._header or not is_same_file
