# A read error on the snapshot ended an office

**Found by** the independent test of the office's programs. With one `read` of `snapshot/tokens.bin` failing with EIO, the office exited 2, which systemd never restarts, and was told to make room.

**Cause.** Only a wrong checksum counted as damage. Every `OSError` was taken for a folder that cannot be written.

**Fix.** A disk's read error (EIO, or EBADMSG and EUCLEAN from file systems with checksums) is tried three times, and then counts as damage, so the snapshot is made again. It is not made again at once, nor for a wrong permission: if the files have changed, or 0.1.0 made it, a good snapshot cannot be replaced. `accepted.json` had the same fault, and no checksum, so a flipped bit could misstate what was taught. It is now sealed, and counts as lost if it is damaged.

A sector that goes bad during training ends the process with SIGBUS, since the file is mapped. systemd restarts it, and the start heals it.

**Tests.** In `tests/records/test_snapshot.py`: a bad sector, one read error with changed files, and a damaged record. In the first case the office now carries on. No cost.
