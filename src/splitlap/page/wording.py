"""The page's words for what the commands report."""

import re
import time
from collections.abc import Callable
from typing import Any

from splitlap.protocol.status import Activity
from splitlap.text import counted, duration, printable

# For each subject of `check`: its title, and what to do when it fails.
CHECKS = {
    "credentials": (
        "Your invite",
        "Ask the operator for a new invite, and give it at the foot of Settings. An invite works "
        "on one computer only, and for a limited time. Also check this computer's date.",
    ),
    "reach": (
        "The way to the servers",
        "See that this computer is on the internet, and ask the operator whether the servers are "
        "running. If both are so, show this message to whoever looks after your network. If they "
        "give you the address of a proxy, enter it in Settings.",
    ),
    "link": (
        "Speed of your connection",
        "Use a cable in place of Wi-Fi, and wait for large uploads such as backups to end. If you "
        "have set a speed limit in Settings, raise it.",
    ),
    "job": ("The current job", "Wait for the operator's next job."),
    "policy": (
        "Your terms",
        "This job goes beyond your terms, so your office stays out of it. "
        "To join it, change your terms in Settings.",
    ),
    "base model": (
        "The model to be taught",
        "Check again in a few minutes, since a download may have broken off. If it keeps failing, "
        "ask the operator for a copy of the base model, and give its folder in Settings.",
    ),
    "memory": ("Memory", "Close other programs and check again, or use a computer with more."),
    "disk": ("Disk space", "Delete or move files that you do not need, and check again."),
    "files": (
        "Your documents",
        "Under Documents, see that the right folder is chosen and that not all of it is left out. "
        "If it is on another computer, see that you can open it from this one.",
    ),
}
PASSED = {
    "reach": "This computer gets through.",
    "base model": "This computer has the same one as the servers.",
    "disk": "There is enough.",
}
TERMS = {
    "cover": "it is set up in a way that may show your words to the other offices",
    "model": "its model is not on your list",
    "epochs": "it goes over your text more often than you allow",
}
LEAVE_ON = "Leave this computer switched on"
CARRIES_ON = "Your office carries on by itself when the job does."
# For each state: its title, what it means, and its colour.
STATES = {
    "paused": (
        "Paused",
        "Nothing is being sent. What has been taught so far is saved. The job waits for you only "
        "for a time, which is usually a week.",
        "idle",
    ),
    "exited": ("Your office has stopped", "Nothing that was saved is lost.", "bad"),
    "cannot": (
        "Your office cannot teach just now",
        "It keeps trying, and nothing that was saved is lost.",
        "bad",
    ),
    "set aside": ("The servers have paused your office", "It tries again by itself.", "warn"),
    "unreachable": (
        "The servers do not answer",
        "Your office keeps trying. If this lasts, run the check under Review.",
        "warn",
    ),
    "connecting": ("Connecting", "Your office is calling the servers.", "idle"),
    "left out": (
        "Waiting for the next job",
        "The current job is a trial among other offices.",
        "idle",
    ),
    "ended": (
        "The job has ended",
        "Your office fetches the model by itself once the operator releases it, and then waits for "
        "the next job.",
        "good",
    ),
    "stopped": ("The operator has stopped the job", CARRIES_ON, "idle"),
    "diverged": ("The job has stopped, since the model was getting worse", CARRIES_ON, "warn"),
    "failed": ("The job has failed at the servers", CARRIES_ON, "warn"),
    "consent": (
        "A job is waiting for your consent",
        "None of your text is sent until you agree.",
        "warn",
    ),
    "declined": ("Your office is staying out of this job", "It waits for the next one.", "idle"),
    "resting": ("Outside your hours", f"{LEAVE_ON}.", "idle"),
    "preparing": ("Getting ready", "With many documents this takes an hour or more.", "good"),
    "waiting": (
        "Starting",
        "Teaching begins once this computer, the servers and the other offices are ready.",
        "good",
    ),
    "teaching": (
        "Teaching the model",
        f"{LEAVE_ON}. If it is turned off, it carries on later from what was saved.",
        "good",
    ),
    "taught": ("Your part is done", f"{LEAVE_ON} until the other offices are done too.", "good"),
}
STEPS = {
    "model": "Downloading the model",
    "check": "Trying the model",
    "text": "Reading your documents and replacing names",
    "layers": "Loading the model",
}
# What a command's message calls a thing, and what the page does.
PLACES = {
    "`splitlap check`": "the check under Review",
    "run `splitlap accept` with this office's invite": "agree to it on the Overview",
    "start `client` with --reread": "press “Use the folder as it is now” under Review",
    "Choose another folder with --dir": "To use this invite, first erase that under Leave",
    ", or move it and give it with --dir": "",
    ", or use --dir": "",
    "Start with the folder (--dir) that used it": "Use the computer that used it",
    "the hours given with --hours": "your hours",
    " (for `run`, local.pseudonymise = false)": "",
    "`client`": "Your office",
    "--reread": "“Use the folder as it is now” under Review",
    "--exclude": "“Leave out by name” under Documents",
    "--keep-names": "“Teach real names” under Names",
    "--names": "your list under Names",
    "--proxy": "“Proxy” in Settings",
    "--max-mbps": "the speed limit in Settings",
    "--model": "“Base model” in Settings",
    "--detector": "“Finder of names” in Settings",
    "--column": "“Columns” in Settings",
    "--test-data": "“Test folder” in Settings",
    "--skip-doubtful": "“Leave out doubtful passages” in Settings",
}
_PLACE = re.compile("|".join(rf"{re.escape(each)}(?![\w-])" for each in PLACES))


def plain(message: str) -> str:
    text = _PLACE.sub(lambda found: PLACES[found[0]], printable(message, keep="\n"))
    first_word = text.partition(" ")[0]
    return text[0].upper() + text[1:] if first_word.isalpha() else text


def doing(activity: Activity) -> str:
    step, percent, seconds_left = activity.step, activity.percent, activity.seconds_left
    text = STEPS.get(step, "Getting ready")
    if percent is not None:
        text += f": {percent}%"
    return f"{text}, about {duration(seconds_left)} to go" if seconds_left else text


def moment(seconds: float) -> str:
    return time.strftime("%A at %H:%M", time.localtime(seconds))


def next_start(hours: Any) -> str:
    return moment(hours.next_start(time.time()))


FILTERS: dict[str, Callable[..., str]] = {
    "plain": plain,
    "doing": doing,
    "moment": moment,
    "next_start": next_start,
    "counted": counted,
    "number": "{:,}".format,
    "printable": lambda value: printable(str(value)),
}
