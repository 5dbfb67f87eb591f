"""All that an office's commands need of the operating system, where systems differ.

Each system is a package with these names. `linux` says what each one does, and `windows` only how
it gets there. Servers and the operator's commands run on Linux alone, and call it directly.
See journal/windows-offices.md.
"""

# ruff: noqa: F403, F405

import sys

if sys.platform == "win32":
    from splitlap.host.windows.files import *
    from splitlap.host.windows.machine import *
    from splitlap.host.windows.network import *
    from splitlap.host.windows.processes import *
else:
    from splitlap.host.linux.files import *
    from splitlap.host.linux.machine import *
    from splitlap.host.linux.network import *
    from splitlap.host.linux.processes import *

__all__ = [
    "COMPILES_KERNELS",
    "DEAF_TO_CTRL_C",
    "DISK_FAULTS",
    "HAS_GNU_RUNTIME",
    "IGNORES_CASE",
    "OUTPUT_ENCODING",
    "START_METHOD",
    "STOP_SIGNALS",
    "WITHOUT_BBR",
    "Scratch",
    "after_fork",
    "allow_most_open_files",
    "allow_time",
    "birth",
    "confine",
    "contents",
    "cores",
    "end_with",
    "find_program",
    "forget_pages",
    "identity",
    "is_blocked",
    "is_link",
    "is_mount",
    "keep_freed_memory",
    "limit_rate",
    "limit_unsent",
    "link_file",
    "link_target",
    "listen_on_loopback",
    "locked",
    "lower_priority",
    "make_private_folder",
    "mapped",
    "name_thread",
    "on_terminate",
    "open_private",
    "read_at",
    "replace",
    "run_loop",
    "scratch",
    "scratch_file",
    "secret_file",
    "share_one_heap",
    "spare_seconds",
    "stat",
    "stay_awake",
    "sync",
    "tcp_info",
    "trim_heap",
    "use_bbr",
    "write_uncached",
]
