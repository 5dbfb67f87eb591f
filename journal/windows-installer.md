# One download for Windows

## The problem

Installing took Python, Microsoft's runtime, a package index and three commands, and nothing started
the client again after a restart.

## Choices

| | chosen | what lost |
|---|---|---|
| The tool | NSIS, which Debian builds for Linux, with a 64-bit stub that Wine can run | conda's `constructor` and PyInstaller must run on Windows. A frozen program also has no `python -m`, by which the client starts its readers. |
| Python | conda-forge's, which brings Microsoft's runtime libraries | python.org's embedded one lacks the C++ runtime that torch needs. |
| For whom | One user, with no administrator | A service would start before anyone signs in, but under another account: with no mapped drive, no right to the shares, and a page that is not the manager's alone. |
| Upgrades | Unpack beside the old release, import the client, stop the old one, and rename | Unpacking in place leaves neither release if the disk fills. |

A `._pth` file keeps this Python from reading another's variables or packages. The tests run the same
folder that is packed.

The download has 250 MB, with zlib. LZMA was not tried.

## What went wrong

- conda put `lib` beside `Lib`, which are one folder on Windows. It held only pip, and is removed.
- torch's licences lie 185 characters deep, which with a long user's name passes Windows' 260. They are packed into one archive.
- psutil could not name a process's program under Wine, so the old release was not stopped. The
  installer had ignored that failure and left it running. It now asks Windows directly, and gives up if it cannot.

## Starting with the box

| option | why not, or why |
|---|---|
| A service | It runs under another account, or stores the user's password. |
| The whole installer elevated | The page that it starts would be elevated too, and see no mapped drive. |
| **A scheduled task as the same user, with no stored password (S4U)** | Only registering it needs an administrator. If that is refused, the office starts at sign-in as before. |

Such a task has no credentials for shares. It trains on the stored snapshot, as when a share is down. So it only stands in: the page that starts at sign-in deletes a file, on which the stand-in ends and gives up the lock. The task also fires every ten minutes, since a sign-out ends the user's own page, and Windows' fast start fires no boot trigger.

`page --stand-in` is built, but the installer does not yet register the task. Wine stores a task and never runs one.
