"""Writes, to the given file, the scheduled task that runs the office while nobody is signed in.

It runs as this user, and stores no password. It starts with the box, and again every ten minutes in
case the user has signed out. See journal/windows-installer.md.
"""

import sys
from pathlib import Path
from xml.sax.saxutils import escape

import win32api
import win32con

TASK = """\
<?xml version="1.0" encoding="UTF-16"?>
<Task version="1.2" xmlns="http://schemas.microsoft.com/windows/2004/02/mit/task">
  <Triggers>
    <BootTrigger/>
    <TimeTrigger>
      <Repetition><Interval>PT10M</Interval></Repetition>
      <StartBoundary>2000-01-01T00:00:00</StartBoundary>
    </TimeTrigger>
  </Triggers>
  <Principals>
    <Principal id="office">
      <UserId>{user}</UserId>
      <LogonType>S4U</LogonType>
      <RunLevel>LeastPrivilege</RunLevel>
    </Principal>
  </Principals>
  <Settings>
    <DisallowStartIfOnBatteries>false</DisallowStartIfOnBatteries>
    <StopIfGoingOnBatteries>false</StopIfGoingOnBatteries>
    <ExecutionTimeLimit>PT0S</ExecutionTimeLimit>
    <Priority>6</Priority>
  </Settings>
  <Actions Context="office">
    <Exec>
      <Command>{python}</Command>
      <Arguments>-m splitlap page --no-browser --stand-in --home "{home}"</Arguments>
    </Exec>
  </Actions>
</Task>
"""
fields = {
    "user": win32api.GetUserNameEx(win32con.NameSamCompatible),
    "python": Path(sys.executable).with_name("pythonw.exe"),
    "home": Path.home() / "splitlap-office",
}
task = TASK.format_map({name: escape(str(value)) for name, value in fields.items()})
Path(sys.argv[1]).write_text(task, "utf-16")
