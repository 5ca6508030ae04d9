"""Records which files vLLM's loaders read, so that a later read can prove that it got the same."""

import contextlib
import functools
import os
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from vllm.config import LoadConfig
from vllm.model_executor.model_loader import DefaultModelLoader, RunaiModelStreamerLoader

# These loaders yield the whole checkpoint on every rank.
CHECKPOINT_LOADERS = (DefaultModelLoader, RunaiModelStreamerLoader)
# These loaders read the same files as "safetensors", but into device memory.
DEVICE_LOAD_FORMATS = ("fastsafetensors", "instanttensor")

FileVersions = dict[str, tuple[int, ...]]


class Listing(NamedTuple):
    """The files that a loader selected, before it read them."""

    # The arguments of the selection, beginning with the checkpoint's name or path.
    source: str
    # None unless all are files of this host.
    versions: FileVersions | None


listings: list[Listing] = []


def get_file_format(load_config: LoadConfig) -> str:
    load_format: str = load_config.load_format
    return "safetensors" if load_format in DEVICE_LOAD_FORMATS else load_format


def read_file_versions(paths: Iterable[str | Path]) -> FileVersions:
    """Omits a missing file. No program can write or replace a file and keep its version."""
    versions: FileVersions = {}
    for path in map(str, paths):
        with contextlib.suppress(OSError):
            status = os.stat(path)
            versions[path] = status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
    return versions


def record_listings(list_files: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(list_files)
    def list_and_record_files(loader: Any, *arguments: object, **options: object) -> Any:
        result = list_files(loader, *arguments, **options)
        paths = result[1] if isinstance(result, tuple) else result
        versions = read_file_versions(paths)
        settings = get_file_format(loader.load_config), loader.load_config.download_dir
        source = repr([*arguments, *options.values(), *settings])
        listings.append(Listing(source, versions if len(versions) == len(paths) else None))
        return result

    return list_and_record_files


@functools.cache
def install_loader_hooks() -> None:
    """Call it before vLLM loads the model. The connector interface has no hook that early."""
    for loader_class in CHECKPOINT_LOADERS:
        if list_files := getattr(loader_class, "_prepare_weights", None):
            loader_class._prepare_weights = record_listings(list_files)


@contextlib.contextmanager
def collect_listings() -> Iterator[list[Listing]]:
    """Moves the listings of the block into the result, so that they count as no load."""
    collected: list[Listing] = []
    begin = len(listings)
    try:
        yield collected
    finally:
        collected += listings[begin:]
        del listings[begin:]


def verify_listing(listing: Listing) -> bool:
    """Returns whether vLLM is known to have loaded the files of `listing`, as they are now.

    Raises RuntimeError if it has loaded other ones.
    """
    loaded_versions = [each.versions for each in listings if each.source == listing.source]
    if listing.versions is None or not loaded_versions:
        return False
    current_versions = read_file_versions(listing.versions)
    if any(versions != current_versions for versions in (listing.versions, *loaded_versions)):
        raise RuntimeError(
            f"the checkpoint of {min(listing.versions)} changed after vLLM started to read it, so "
            "the loaded weights cannot be identified; restart the instance. Any change of a file's "
            "ctime counts, as by chown, chmod or a new hard link"
        )
    return True
