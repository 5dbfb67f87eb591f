"""Runs every check on a record."""

from benchmarks.record.history import check_history
from benchmarks.record.lines import check_lines
from benchmarks.record.offices import check_offices
from benchmarks.record.record import Findings, Record, saved_in
from benchmarks.record.sums import check_owed_steps, check_sums
from benchmarks.record.texts import CANARY
from benchmarks.record.weights import check_weights

SAMPLES = 100  # of each kind of tensor, to look for on the servers' disks
COUNTED = "refuse", "shorten", "recall", "retire", "reread", "expel", "drop_anchors"


def check_status(record: Record, findings: Findings) -> None:
    commits = {event["checkpoint"]: event for event in record.logged("commit")}
    before: dict[str, int] = {}
    for note in record.notes_of("status", "end"):
        status = note["status"]
        if status["ending"] == "diverged":  # it now counts the best checkpoint
            before = {}
        counts = {each["name"]: each["saved"] for each in status["clients"]}
        for office, count in counts.items():
            survived = len(saved_in(record.accounts[office]))
            case = office, count, note["time"], status["notice"]
            findings.require(count <= survived, "saved: status told of more than survived", *case)
            findings.require(count >= before.get(office, 0), "saved: a count fell in status", *case)
        before |= counts
        adds_up = status["saved"] == sum(counts.values())
        findings.require(adds_up, "saved: status does not add up", note["time"], counts)
        if commit := commits.get(status["checkpoint"]):
            agrees = all(status[key] == commit[key] for key in ("saved", "tokens_saved"))
            findings.require(agrees, "saved: status differs from its commit", note["time"])


def check_budget(record: Record, findings: Findings) -> None:
    budgets = {(x["node"], x["generation"]): x["budget_bytes"] for x in record.logged("resume")}
    for event in record.logged("load", "shut_down"):
        if budget := budgets.get((event["node"], event["generation"])):
            share = event.get("peak_held_bytes", 0) / budget
            findings.note_most("fullest budget", share)
            findings.require(share <= 1, "accepted: over the budget", event)


def check_disks(record: Record, findings: Findings) -> None:
    wanted = {CANARY.encode(): "planted text"}
    for kind in "Activation", "Recalled", "Contribution":
        sent = (x for tap in record.offices.values() for x in tap if x["kind"] == kind)
        samples = [bytes.fromhex(row["fields"]["sample"]) for row in sent]
        varied = [sample for sample in samples if len(set(sample)) > 16]
        wanted |= dict.fromkeys(varied[:: len(varied) // SAMPLES + 1], kind)
    for file in record.servers_files():
        data = file.read_bytes().rstrip(b"\0")  # etcd sets room aside
        found = {kind for sample, kind in wanted.items() if sample in data}
        findings.require(not found, "private: on a server's disk", file, found)


def check_ending(record: Record, findings: Findings) -> None:
    status = record.end["status"]
    ending = status["ending"]  # rounds may make a random model diverge
    findings.counts[f"ended {ending}"] = 1
    findings.require(ending in ("complete", "diverged"), "faults: a bad ending", status["notice"])
    findings.require(not record.end["audit"], "audit: it failed", record.end["audit"][-1500:])
    for note in record.notes_of("exit"):
        findings.require(False, "faults: a node exited by itself", note)
    counts = findings.counts
    counts.update(f"logged {event['event']}" for event in record.logged(*COUNTED))
    counts.update(generations=len(record.starts), rollbacks=status["rollbacks"])
    counts["faults"] = len(record.notes_of("fault"))
    counts["salvages"] = sum("salvaged" in event for event in record.logged("commit"))
    outputs = (file.read_bytes() for file in record.path.glob("*.out"))
    counts["tracebacks"] = sum(output.count(b"Traceback") for output in outputs)


def check(record: Record, is_quick: bool = False) -> Findings:
    """`is_quick` leaves out the disks and the weights."""
    findings = Findings()
    traffic = check_offices(record, findings)
    history = check_history(record, traffic, findings)
    check_lines(record, traffic, history, findings)
    for each in check_status, check_budget, check_ending:
        each(record, findings)
    if not is_quick:
        check_disks(record, findings)
        check_sums(record, findings)
        check_owed_steps(record, findings)
        if record.starts[min(record.starts)]["job"]["wire"]["codec"] == "fp32":
            check_weights(record, history, findings)
    return findings
