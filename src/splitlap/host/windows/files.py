"""Windows has access lists for modes, and cannot rename a file that is open in the usual way."""

import errno
import filecmp
import mmap
import msvcrt
import os
import secrets
import shutil
import stat as modes
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import IO, Any

import filelock
import pywintypes
import win32api
import win32con
import win32file
import win32security

assert sys.platform == "win32"

IGNORES_CASE = True
OUTPUT_ENCODING = "utf-8"  # as on its console. A file or a pipe would get a code page
DISK_FAULTS = (errno.EIO,)

LOCK_FILE = ".splitlap.lock"
SHARED = win32con.FILE_SHARE_READ | win32con.FILE_SHARE_WRITE | win32con.FILE_SHARE_DELETE
DISPOSITIONS = {
    0: win32con.OPEN_EXISTING,
    os.O_CREAT: win32con.OPEN_ALWAYS,
    os.O_CREAT | os.O_EXCL: win32con.CREATE_NEW,
    os.O_CREAT | os.O_TRUNC: win32con.CREATE_ALWAYS,
}
BUSY_SECONDS, BUSY_PAUSE_SECONDS = 10.0, 0.05
LINK_TAGS = modes.IO_REPARSE_TAG_SYMLINK, modes.IO_REPARSE_TAG_MOUNT_POINT  # the second: junctions


@contextmanager
def _as_os_error(path: object) -> Iterator[None]:
    try:
        yield
    except pywintypes.error as error:
        raise OSError(None, error.strerror, str(path), error.winerror) from None


@cache
def _owner_only() -> Any:
    """Grants this user and the system everything, inherits nothing, and passes that on."""
    token = win32security.OpenProcessToken(win32api.GetCurrentProcess(), win32con.TOKEN_QUERY)
    user, _ = win32security.GetTokenInformation(token, win32security.TokenUser)
    rule = f"D:P(A;OICI;FA;;;{win32security.ConvertSidToStringSid(user)})(A;OICI;FA;;;SY)"
    attributes = win32security.SECURITY_ATTRIBUTES()
    attributes.bInheritHandle = False
    attributes.SECURITY_DESCRIPTOR = (
        win32security.ConvertStringSecurityDescriptorToSecurityDescriptor(
            rule, win32security.SDDL_REVISION_1
        )
    )
    return attributes


def open_private(path: Path | str, flags: int) -> int:
    access = win32con.GENERIC_READ
    if flags & (os.O_WRONLY | os.O_RDWR):
        access |= win32con.GENERIC_WRITE
    disposition = DISPOSITIONS[flags & (os.O_CREAT | os.O_EXCL | os.O_TRUNC)]
    kind = win32con.FILE_FLAG_DELETE_ON_CLOSE if flags & os.O_TEMPORARY else 0
    with _as_os_error(path):
        handle = win32file.CreateFile(
            str(path), access, SHARED, _owner_only(), disposition, kind, None
        )
    return msvcrt.open_osfhandle(handle.Detach(), flags & os.O_APPEND | os.O_NOINHERIT)


def make_private_folder(path: Path) -> None:
    try:
        with _as_os_error(path):
            win32file.CreateDirectoryW(str(path), _owner_only())
    except FileExistsError:
        if not path.is_dir():
            raise


def scratch_file(folder: Path) -> IO[bytes]:
    flags = os.O_RDWR | os.O_CREAT | os.O_EXCL | os.O_TEMPORARY
    return open(open_private(folder / f".{secrets.token_hex(8)}.scratch", flags), "w+b")


@contextmanager
def secret_file(text: str) -> Iterator[str]:
    """Windows has no file in memory that OpenSSL can open, so this one is briefly on the disk."""
    path = Path(tempfile.gettempdir(), f"splitlap-{secrets.token_hex(8)}")
    try:
        with open(path, "xb", opener=open_private) as file:
            file.write(text.encode())
        yield str(path)
    finally:
        path.unlink(missing_ok=True)


@contextmanager
def locked(folder: Path, wait: bool = True) -> Iterator[None]:
    lock = filelock.FileLock(folder / LOCK_FILE, blocking=wait, thread_local=False)
    try:
        lock.acquire()
    except filelock.Timeout:
        raise BlockingIOError(errno.EAGAIN, "it is in use", str(folder)) from None
    try:
        yield
    finally:
        lock.release()


def sync(path: Path) -> None:
    """Only a handle that may write can flush. NTFS journals names, and `replace` waits for that."""
    if not path.is_dir():
        with open(path, "r+b", opener=open_private) as file:
            os.fsync(file.fileno())


def write_uncached(descriptor: int, data: bytes) -> int:
    """Takes none. Only servers have files that are worth it."""
    return 0


def replace(source: Path, target: Path) -> None:
    """A reader, such as a virus scanner, holds a file for a moment."""
    flags = win32file.MOVEFILE_REPLACE_EXISTING | win32file.MOVEFILE_WRITE_THROUGH
    until = time.monotonic() + BUSY_SECONDS
    while True:
        try:
            with _as_os_error(target):
                win32file.MoveFileExW(str(source), str(target), flags)
            return
        except PermissionError:
            if time.monotonic() >= until:
                raise
        time.sleep(BUSY_PAUSE_SECONDS)


def read_at(file: IO[bytes], size: int, offset: int) -> bytes:
    position = file.tell()
    try:
        file.seek(offset)
        return file.read(size)
    finally:
        file.seek(position)


def contents(file: IO[bytes]) -> mmap.mmap:
    """A mapped file cannot be replaced, so this is a copy, which Windows may page out."""
    content = mmap.mmap(-1, os.fstat(file.fileno()).st_size)
    file.seek(0)
    while piece := file.read(2**20):
        content.write(piece)
    return content


def forget_pages(content: mmap.mmap) -> None:
    """The copy has no file to fall back on."""


def stat(path: os.PathLike[str], follow_symlinks: bool = True) -> os.stat_result:
    """Python gives the time of creation for `st_ctime`."""
    found = os.stat(path, follow_symlinks=follow_symlinks)
    flags = win32con.FILE_FLAG_BACKUP_SEMANTICS  # or a folder would not open
    if not follow_symlinks:
        flags |= win32file.FILE_FLAG_OPEN_REPARSE_POINT
    opening = os.fspath(path), 0, SHARED, None, win32con.OPEN_EXISTING, flags, None
    with _as_os_error(path), closing(win32file.CreateFile(*opening)) as handle:
        basic = win32file.GetFileInformationByHandleEx(handle, win32file.FileBasicInfo)
    changed = basic["ChangeTime"].timestamp()
    listed = "st_mode", "st_ino", "st_dev", "st_nlink", "st_uid", "st_gid", "st_size"  # in `found`
    named = {x: getattr(found, x) for x in dir(found) if x.startswith("st_") and x not in listed}
    named |= {"st_ctime": changed, "st_ctime_ns": round(changed * 1e6) * 1000}
    return os.stat_result(found, named)


def birth(path: str) -> tuple[int, ...] | None:
    with suppress(OSError, ValueError):
        if (found := os.stat(path)).st_ino:
            return found.st_ino % 2**64, *divmod(found.st_ctime_ns, 10**9)
    return None


def is_mount(path: Path) -> bool:
    """A drive and a share count too."""
    return os.path.ismount(os.path.realpath(path))


def link_file(link: Path, file: Path) -> None:
    """Only an administrator may make a symbolic link."""
    if link.exists() and filecmp.cmp(link, file):
        return
    link.parent.mkdir(parents=True, exist_ok=True)
    link.unlink(missing_ok=True)
    try:
        link.hardlink_to(file.resolve())
    except OSError:  # another drive
        shutil.copy2(file, link)


def is_link(path: Path | str) -> bool:
    try:
        return os.lstat(path).st_reparse_tag in LINK_TAGS
    except (OSError, ValueError):
        return False


def link_target(link: Path) -> Path:
    """Windows stores it with a prefix, with which it would equal no other name of that place."""
    target = os.readlink(link)
    if target.startswith("\\\\?\\UNC\\"):
        return Path("\\" + target.removeprefix("\\\\?\\UNC"))
    return Path(target.removeprefix("\\\\?\\"))
