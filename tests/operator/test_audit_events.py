"""The audit passes an honest history, and names each way in which one can go wrong."""

import gzip
import json
import re
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from splitlap.cli.main import main
from splitlap.errors import UserError
from splitlap.job import Job, Model, Server, Train
from splitlap.operator.audit import audit_events
from splitlap.operator.audit.handed_in import read_ledger
from splitlap.operator.audit.logs import _could_hold_text
from splitlap.operator.cluster import init_cluster
from splitlap.protocol.ledger import Account, Record, Rereads, all_numbers
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.status import Status
from splitlap.storage.commit import HEAD_KEY, Commit, Restore
from splitlap.storage.registry import RegistrySettings

JOB = Job(model=Model(name="any"), train=Train(epochs=2, max_staleness=2), server=Server(1))
PER_EPOCH = 2
SERVERS = ["server-0", "server-1"]


def line(event, generation, **fields):
    return {"time": 0.0, "event": event, "generation": generation, **fields}


def about(event, generation, seq, **fields):
    epoch, index = divmod(seq, PER_EPOCH)
    return line(event, generation, client="office", epoch=epoch, index=index, **fields)


def trip(generation, seq, version, ending="apply"):
    versions = {"computed_at": max(0, version - 1), "applied_at": version}
    return [
        about("accept", generation, seq),
        about(ending, generation, seq, side="server", **versions),
    ]


def update(generation, seq):
    return about("apply", generation, seq, side="client", computed_at=seq, applied_at=seq)


def begin(generation, checkpoint, version):
    return line("resume", generation, checkpoint=checkpoint, version=version, members=SERVERS)


def commit(generation, checkpoint, version, saved, seqs):
    counts = {"version": version, "saved": saved, "merges": checkpoint}
    return line("commit", generation, checkpoint=checkpoint, merged={"office": seqs}, **counts)


def block(event, generation, checkpoint, whole):
    digest = f"{checkpoint}{whole:d}"
    fields = {"checkpoint": checkpoint, "merges": checkpoint, "whole": whole, "size": 8}
    return line(event, generation, digest=digest, **fields)


class Story:
    """Checkpoint 1 has 0, and the server's half of 1. Then server-0 dies, and 2 is done again."""

    def __init__(self):
        self.logs = {
            "server-0": [
                begin(1, 0, 0),
                *trip(1, 0, 0),
                *trip(1, 1, 1),
                commit(1, 1, 2, 1, [0, 1]),
                block("share", 1, 1, whole=True),
                block("share", 1, 1, whole=False),
                *trip(1, 2, 2),
                about("accept", 1, 3),
                begin(2, 1, 2),
                commit(2, 2, 4, 4, [1, 4]),
                line("load", 2, peak_held_bytes=1000),
            ],
            "server-1": [
                begin(1, 0, 0),
                line("shut_down", 1),
                begin(2, 1, 2),
                *trip(2, 1, 2, "replay"),
                *trip(2, 2, 2),
                about("accept", 2, 3),
                about("drop", 2, 3, side="server", reason="stale", age=3),
                *trip(2, 3, 3),
            ],
            "office": [
                line("resume", 1, checkpoint=0),
                block("adopt", 1, 0, whole=True),
                update(1, 0),
                line("contribute", 1, checkpoint=1, seqs=[0, 1], base=0),
                update(1, 1),
                block("adopt", 1, 1, whole=False),
                update(1, 2),
                line("discard", 2, seqs=[1, 3], checkpoint=1),
                line("resume", 2, checkpoint=1),
                block("adopt", 2, 1, whole=True),
                *(update(2, seq) for seq in (1, 2, 3)),
                line("contribute", 2, checkpoint=2, seqs=[1, 4], base=1),
            ],
        }
        account = Account("digest", PER_EPOCH, Ranges.below(4), Ranges.below(4))
        self.record = Record(
            number=2,
            generation=2,
            version=4,
            merges=2,
            accounts={"office": account},
            merged={"office": Ranges((1, 4))},
        )
        self.job, self.roster, self.ending, self.partial = JOB, ["office"], "complete", []

    def find(self, node, event, generation, **fields):
        wanted = {"event": event, "generation": generation, **fields}.items()
        return [each for each in self.logs[node] if wanted <= each.items()][-1]

    def remove(self, node, *what, **fields):
        found = self.find(node, *what, **fields)
        self.logs[node] = [each for each in self.logs[node] if each is not found]

    def change_ledger(self, **sets):
        account = replace(self.record.accounts["office"], **sets)
        self.record = replace(self.record, accounts={"office": account})

    def audit(self):
        logs = {node: iter(events) for node, events in self.logs.items()}
        more = {"ending": self.ending, "roster": self.roster, "partial": self.partial}
        return audit_events(logs, self.job, [self.record], **more)


def test_work_that_a_rollback_undid_may_be_done_again():
    report = Story().audit()
    assert report.violations == []
    assert len(report.unchecked) == 1
    assert "8 accepted = 5 applied + 1 replayed + 1 stale + 1 lost with" in report.describe()


@pytest.mark.parametrize(("excess", "broken"), [(2**30, set()), (2**20, {"accepted"})])
def test_only_checkpoints_that_no_disk_took_may_pass_the_budget(excess, broken):
    story = Story()
    (load := story.find("server-0", "load", 2)).update(peak_held_bytes=2**30)
    log = story.logs["server-0"]
    log.insert(log.index(load), line("excess", 2, bytes=excess))
    assert story.audit().broken == broken


def test_a_job_that_was_taken_back_to_its_start_is_not_blamed_for_its_later_epochs():
    """No checkpoint is left to say how long an epoch is."""
    story = Story()
    story.logs["office"][-1:-1] = [line("discard", 2, seqs=[3, 4]), update(2, 3)]
    report = audit_events(story.logs, JOB, gone_back_to=[0])
    assert report.violations == []
    assert any("halves of the steps of office" in each for each in report.unchecked)


def test_a_leader_may_die_between_its_commit_and_the_line():
    story = Story()
    story.remove("server-0", "commit", 1)
    story.remove("server-0", "commit", 2)
    report = story.audit()
    assert report.violations == []
    assert "checkpoint 1 merged" in report.unchecked[0]

    story.find("server-1", "replay", 2)["event"] = "apply"
    assert story.audit().broken == {"once"}


@pytest.mark.parametrize("node", ["server-0", "server-1", "office"])
def test_a_rotated_or_absent_log_is_named_and_is_no_violation(node):
    for kept in range(len(Story().logs[node]) + 1):
        story = Story()
        story.logs[node], story.partial = story.logs[node][kept:], [node]
        assert story.audit().violations == [], kept
    del story.logs[node]
    story.partial = []
    report = story.audit()
    assert report.violations == []
    assert any(node in what for what in report.unchecked)


def test_the_report_names_the_offices_whose_side_it_did_not_see():
    story = Story()
    del story.logs["office"][-2:]
    assert "not in a ledger: office." in story.audit().describe()
    del story.logs["office"]
    text = story.audit().describe()
    assert "once      held at the servers only: " in text
    assert "with no ledger: office." in text


def test_a_ledger_that_is_handed_in_has_only_numbers_and_still_shows_a_violation(tmp_path):
    story = Story()
    own = [*story.logs["office"], update(2, 3), line("trip", 2, file="lease.docx")]
    own.append(line("commit", 2, checkpoint=2) | {"reason": "lease.docx"})
    (tmp_path / "a.state").mkdir()
    (tmp_path / "a.state/events.jsonl").write_text("".join(json.dumps(x) + "\n" for x in own))
    out = tmp_path / "a.ledger"
    assert main(["ledger", str(tmp_path / "a.invite"), "--out", str(out)]) == 0
    assert not re.search(rb"lease|time|commit", gzip.decompress(out.read_bytes()))
    story.logs["office"] = read_ledger(out)[1]
    assert story.audit().broken == {"once"}
    out.write_bytes(out.read_bytes()[:-9])
    with pytest.raises(UserError, match="not a whole ledger"):
        list(read_ledger(out)[1])


@pytest.mark.parametrize("change", [{"generation": "2"}, {"base": "x"}, {"event": []}])
def test_a_ledger_with_a_mistyped_field_is_refused_by_name(tmp_path, change):
    lines = [{"job": "1"}, line("discard", 2, seqs=[1, 3]) | change]
    (out := tmp_path / "a.ledger").write_bytes(
        gzip.compress("\n".join(map(json.dumps, lines)).encode())
    )
    with pytest.raises(UserError, match=r"a\.ledger is not a whole ledger"):
        list(read_ledger(out)[1])


def test_withdrawn_text_must_have_a_reread_and_stay_unlearnt():
    story = Story()
    added = all_numbers(0, 1, JOB.train.epochs)
    story.change_ledger(rereads=Rereads(("a",), 1, added))
    assert "by no reread" in story.audit().describe()
    story.logs["server-0"].append(line("reread", 2, client="office", added=1, seqs=added.edges))
    assert story.audit().violations == []
    story.logs["office"].insert(-2, line("withdraw", 2, client="office", seqs=[3, 4]))
    assert "after withdrawing it" in story.audit().describe()
    story.change_ledger(rereads=Rereads(("a",), 1))
    assert "called complete without" in story.audit().describe()


def test_a_reread_that_only_a_lost_disk_had_logged_is_no_violation():
    story = Story()
    story.change_ledger(rereads=Rereads(("a",), 1, all_numbers(0, 1, JOB.train.epochs)))
    story.logs["server-0"] = story.logs["server-0"][-1:]
    assert story.audit().violations == []


def test_after_old_events_are_deleted_the_report_claims_only_what_it_saw():
    story = Story()
    del story.logs["server-1"][:4]
    story.partial = ["server-1"]
    text = story.audit().describe()
    assert "held in the events here: 8 accepted = 5 applied + 1 replayed + 1 stale + 1 lost" in text
    assert "Part of the work of server-1: old events were deleted" in text


def test_lines_that_a_full_disk_cost_are_no_violation():
    story = Story()
    story.logs["server-1"][-3:] = [line("lost", 2, events=3)]
    report = story.audit()
    assert report.violations == []
    assert any("server-1" in what for what in report.unchecked)


@pytest.mark.parametrize("has_last_cut", [False, True])
def test_a_log_that_came_back_from_an_older_copy_is_named_and_is_no_violation(has_last_cut):
    story = Story()
    story.find("server-1", "resume", 2)["logs_cuts"] = True
    story.logs["server-1"][-2:] = [line("cut", 2, checkpoint=2)] * has_last_cut
    report = story.audit()
    assert report.broken == ({"saved"} if has_last_cut else set())
    assert any("server-1" in what for what in report.unchecked) != has_last_cut


@pytest.mark.parametrize("running", [False, True])
def test_a_job_that_ended_with_no_leader_may_have_unended_work(tmp_path, monkeypatch, running):
    monkeypatch.chdir(tmp_path)
    cluster = init_cluster(Path("cluster"), JOB, RegistrySettings(path="cluster/registry.sqlite"))
    ended = Commit(generation=1, running=running, final=Status(mode="async", ending="stopped"))
    cluster.shared.put(HEAD_KEY, msgspec.json.encode(ended))
    (log := Path("cluster/nodes/server-0/events.jsonl")).parent.mkdir(parents=True)
    log.write_text("".join(json.dumps(x) + "\n" for x in (begin(1, 0, 0), about("accept", 1, 0))))
    assert main(["audit", "cluster"]) == (0 if running else 1)


def test_logs_from_before_the_digests_pass_and_the_gap_is_named():
    story = Story()
    for events in story.logs.values():
        events[:] = [each for each in events if "digest" not in each]
    report = story.audit()
    assert report.violations == []
    assert "same shared block" in report.unchecked[0]


def test_a_resumed_job_may_code_its_block_another_way():
    story = Story()
    story.find("office", "adopt", 2).update(size=16, digest="other")
    assert story.audit().violations == []


def test_a_twin_may_repeat_work_that_was_never_merged():
    story = Story()
    story.logs["office.twin-1"] = [line("resume", 2, checkpoint=1), update(2, 1)]
    assert story.audit().violations == []


def test_each_generation_is_held_to_its_own_bound():
    story = Story()
    story.find("server-0", "apply", 1, index=1).update(computed_at=-4)
    for server in SERVERS:
        story.find(server, "resume", 1)["bound"] = 5
    assert story.audit().violations == []


@pytest.mark.parametrize(
    "sign",
    [
        [line("evaluate", 2, checkpoint=n, loss=n) for n in (2, 3)],
        [line("finish", 2, ending="diverged")],
    ],
)
def test_only_divergence_excuses_going_back_past_a_commit(sign):
    story = Story()
    story.ending = "diverged"
    story.logs["server-0"].append(line("commit", 2, checkpoint=3, version=5, saved=4, merged={}))
    assert story.audit().broken == {"saved"}
    story.logs["server-0"] += sign
    assert story.audit().violations == []


WRONGS = {
    "once: joined the server block a second time in generation 2": lambda story: story.find(
        "server-1", "replay", 2
    ).update(event="apply"),
    "once: a second time in generation 1": lambda story: story.logs["server-1"].extend(
        trip(1, 2, 3)
    ),
    "once: to its block twice": lambda story: story.logs["office"].append(update(2, 2)),
    "once: a block that already had it": lambda story: story.logs["office"].append(update(2, 0)),
    "once: merged micro-batch 1 of office a second time": lambda story: story.find(
        "server-0", "commit", 1
    ).update(merged={"office": [0, 2]}),
    "once: omits micro-batch 3": lambda story: story.change_ledger(server_set=Ranges.below(3)),
    "fresh: server-1 applied (office, epoch 1, index 1) at an age of 3": lambda story: story.find(
        "server-1", "apply", 2
    ).update(computed_at=0),
    "fresh: office applied": lambda story: story.find("office", "apply", 2).update(applied_at=9),
    "fresh: age of -1": lambda story: story.find("office", "apply", 2).update(applied_at=2),
    "fresh: contribution": lambda story: story.find("office", "contribute", 2).update(base=-2),
    "saved: without the server's half": lambda story: story.find("server-1", "apply", 2).update(
        computed_at=4, applied_at=4
    ),
    "saved: not in the server block": lambda story: story.change_ledger(server_set=Ranges.below(5)),
    "saved: not in the client block": lambda story: story.change_ledger(client_set=Ranges.below(5)),
    "saved: without having applied": lambda story: story.remove("office", "apply", 2),
    "saved: which offered": lambda story: story.find("office", "contribute", 2).update(seqs=[1, 3]),
    "saved: add up to 4": lambda story: story.find("server-0", "commit", 2).update(saved=5),
    "saved: not what its commit line says": lambda story: story.find(
        "server-0", "commit", 2
    ).update(version=5),
    "saved: committed twice": lambda story: story.logs["server-1"].append(
        commit(1, 1, 2, 1, [0, 1])
    ),
    "saved: although 1 was committed": lambda story: [
        story.find(server, "resume", 2).update(checkpoint=0, version=0) for server in SERVERS
    ],
    "saved: different steps": lambda story: story.find("server-1", "resume", 2).update(version=3),
    "saved: none of generation 2": lambda story: story.find("office", "resume", 2).update(
        checkpoint=0
    ),
    "saved: checkpoint 1 has two shared blocks": lambda story: story.find(
        "office", "adopt", 2
    ).update(digest="other"),
    "saved: two shared blocks: server-0 logged 10": lambda story: story.find(
        "office", "adopt", 1
    ).update(digest="other"),
    "saved: change to another block": lambda story: story.remove("office", "adopt", 1, whole=True),
    "saved: without resuming": lambda story: story.remove("office", "resume", 2),
    "accepted: again, without ending it": lambda story: story.remove("server-1", "drop", 2),
    "accepted: never accepted it": lambda story: story.remove("server-1", "accept", 2),
    "accepted: server-1 accepted (office, epoch 0, index 0), and never": lambda story: story.logs[
        "server-1"
    ].append(about("accept", 2, 0)),
    "accepted: (office, epoch 1, index 1), and never": lambda story: story.logs["server-1"].insert(
        1, about("accept", 1, 3)
    ),
    "accepted: budget": lambda story: story.find("server-0", "load", 2).update(
        peak_held_bytes=2**30
    ),
    "accepted: server-1 held": lambda story: story.find("server-1", "shut_down", 1).update(
        peak_held_bytes=2**30
    ),
    "complete: without micro-batches 4-5": lambda story: setattr(
        story, "job", replace(JOB, train=replace(JOB.train, epochs=3))
    ),
    "complete: nothing of another": lambda story: story.roster.append("another"),
    "private: `note`": lambda story: story.logs["office"][1].update(note="the tenant said"),
    "private: `ids`": lambda story: story.logs["server-0"][1].update(ids=[17, 4, 90]),
}


@pytest.mark.parametrize("wrong", WRONGS)
def test_a_violation_is_named(wrong):
    story, (promise, words) = Story(), wrong.split(": ", 1)
    WRONGS[wrong](story)
    report = story.audit()
    assert any(v.promise == promise and words in v.message for v in report.violations), report
    assert f"{promise:9} VIOLATED" in report.describe()


def test_a_flood_of_violations_is_counted_and_not_listed():
    story = Story()
    story.logs["office"] += [update(2, 2)] * 1000
    report = story.audit()
    assert (report.totals["once"], len(report.violations)) == (1000, 10)


def test_a_line_that_no_node_writes_names_its_log():
    story = Story()
    del story.find("server-1", "accept", 2)["client"]
    with pytest.raises(UserError, match="server-1's log"):
        story.audit()


def restored():
    """The servers' logs begin at the backup. The office had gone on from it once before."""
    story = Story()
    for server in SERVERS:
        story.logs[server] = [each for each in story.logs[server] if each["generation"] == 2]
    own = {"merges": 2, "made_in": 2, "whole": False, "size": 8}
    story.logs["server-0"].append(line("share", 2, digest="new", **own))
    story.logs["office"].append(line("adopt", 2, digest="new", **own))
    given_up = [
        line("resume", 2, checkpoint=1, merges=1),
        line("adopt", 2, digest="old", **own),
        line("resume", 2, checkpoint=2),
        update(2, 3),
        line("resume", 2, checkpoint=7),
    ]
    story.logs["office"][8:8] = given_up
    return story, own


def test_a_history_that_a_restore_gave_up_is_named_and_is_no_violation():
    story, own = restored()
    report = story.audit()
    assert report.violations == []
    assert "Some steps of office: a restore" in report.describe()
    assert "saved     held in the events here" in report.describe()

    story.logs["office"] += [line("resume", 2, checkpoint=1, merges=1), update(2, 1)]
    story.logs["office"].append(line("adopt", 2, digest="wrong", **own))
    assert "two shared blocks" in story.audit().describe()


def test_steps_that_the_operator_gave_up_by_recover_are_named():
    story = Story()
    story.logs["server-0"].append(line("commit", 2, checkpoint=3, version=5, saved=4, merged={}))
    report = audit_events(story.logs, JOB, [story.record], gone_back_to=(2, 7))
    assert report.violations == [] and "gave up after checkpoint 2" in report.describe()


def test_a_commit_that_a_restore_gave_up_is_not_confused_with_the_next_of_its_number():
    """The backup has checkpoint 1. A log has outlived the first checkpoint 2."""
    story = Story()
    log = story.logs["server-0"]
    log.insert(log.index(begin(2, 1, 2)), commit(1, 2, 3, 2, [1, 2]))
    assert "committed twice" in story.audit().describe()
    report = after_a_restore(story)
    assert report.violations == [] and "had been saved as checkpoint 2" in report.describe()


def after_a_restore(story):
    """From a backup of checkpoint 1."""
    for server in SERVERS:
        story.find(server, "resume", 2)["restore"] = 77
    return audit_events(story.logs, JOB, [story.record], restores=[Restore(1, 2, 77)])


@pytest.mark.parametrize("wrong", [None, "saved: committed twice", "saved: add up to 4"])
def test_a_generation_that_a_restore_gave_up_is_not_confused_with_the_next_of_its_number(wrong):
    story = Story()
    own = {"merges": 2, "made_in": 2, "whole": False, "size": 8}
    story.logs["server-0"].append(line("share", 2, digest="new", **own))
    story.logs["office"].append(line("adopt", 2, digest="new", **own))
    story.logs["office"][7:7] = [
        line("resume", 1, checkpoint=2, merges=2),
        line("resume", 2, checkpoint=2, merges=1),
        line("adopt", 2, digest="old", **own),
    ]
    for server in SERVERS:
        log = story.logs[server]
        at = log.index(begin(2, 1, 2))
        log[at:at] = [begin(2, 2, 3), *trip(2, 2, 3), line("shut_down", 2), begin(3, 3, 4)]
        if server == "server-0":
            log[at : at + 1] = [commit(1, 2, 3, 2, [1, 2]), log[at], commit(2, 3, 4, 3, [2, 3])]
    if wrong:
        WRONGS[wrong](story)
    report = after_a_restore(story)
    assert (report.counts["generations"], bool(report.violations)) == (2, bool(wrong))
    assert "had been saved as checkpoints 2 to 3" in report.describe()


def test_the_merges_of_a_commit_that_was_never_logged_are_checked():
    story = Story()
    story.remove("server-0", "commit", 1)
    story.logs["server-1"].insert(1, line("fold", 1, client="office", merge=1, base=0, seqs=[0, 1]))
    for server in SERVERS:
        story.find(server, "resume", 2)["merges"] = 1
    assert (story.audit().violations, len(story.audit().unchecked)) == ([], 1)
    story.find("server-1", "fold", 1)["seqs"] = [0, 3]
    assert "without the server's half" in story.audit().describe()


def test_a_salvage_does_not_hide_a_commit_that_was_never_logged():
    """The leader dies before it logs checkpoint 1, and the survivors salvage checkpoint 2."""
    story = Story()
    base = {"base_checkpoint": 1, "base_version": 2, "base_merges": 1}
    story.record = replace(story.record, generation=1)
    story.logs = {
        "server-0": [begin(1, 0, 0), begin(2, 2, 4)],
        "server-1": [
            begin(1, 0, 0),
            *(each for seq in range(4) for each in trip(1, seq, seq)),
            line("fold", 1, client="office", merge=1, base=0, seqs=[0, 1]),
            line("fold", 1, client="office", merge=2, base=1, seqs=[1, 4]),
            commit(1, 2, 4, 4, [1, 4]) | {"salvaged": True, **base},
            begin(2, 2, 4),
        ],
    }
    report = story.audit()
    assert (report.violations, report.counts["checkpoints"]) == ([], 2)

    story.remove("server-1", "fold", 1, merge=1)
    assert story.audit().broken == {"saved"}


def story_of_a_salvage():
    """Generation 2 goes on from merge 1 of generation 1, which no checkpoint has."""
    story, end = Story(), line("salvage", 1, version=2)
    again = begin(2, 0, 0) | {"salvaged_from": 1, "salvaged_version": 2, "salvaged_merges": 1}
    story.record = replace(story.record, number=1, merged={"office": Ranges.below(4)})
    story.logs = {
        "server-0": [begin(1, 0, 0), end, again],
        "server-1": [
            begin(1, 0, 0),
            *(each for seq in range(3) for each in trip(1, seq, seq)),
            line("fold", 1, client="office", merge=1, base=0, seqs=[0, 2]),
            end,
            again,
            *(each for seq in (2, 3) for each in trip(2, seq, seq)),
            line("fold", 2, client="office", merge=2, base=1, seqs=[2, 4]),
            commit(2, 1, 4, 4, [0, 4]) | {"merges": 2},
        ],
    }
    return story


def test_a_checkpoint_has_the_work_of_the_salvage_that_its_generation_began_from():
    report = story_of_a_salvage().audit()
    assert not report.violations and not report.has_gaps

    (story := story_of_a_salvage()).logs["server-1"].extend(trip(2, 1, 4))
    assert story.audit().broken == {"once"}
    (story := story_of_a_salvage()).remove("server-1", "fold", 1)
    assert story.audit().broken == {"saved"}
    (story := story_of_a_salvage()).remove("server-0", "salvage", 1)
    assert story.audit().has_gaps


@pytest.mark.parametrize("was_cut", [True, False])
def test_a_power_loss_may_take_a_commit_and_the_next_generation_from_the_logs(was_cut):
    story = Story()
    story.remove("server-0", "commit", 1)
    story.record = replace(story.record, generation=3)
    rejoined = [line("resume", 1, checkpoint=1), line("resume", 2, checkpoint=1), update(2, 1)]
    for node, log in story.logs.items():
        at = [each["generation"] for each in log].index(2)
        between = rejoined if node == "office" else [line("cut", 1, checkpoint=1)] * was_cut
        log[at:] = between + [each | {"generation": 3} for each in log[at:]]
    report = story.audit()
    assert len(report.violations) == (not was_cut)
    assert ("none of generation 1" in report.describe()) != was_cut


@pytest.mark.parametrize("repeats", [False, True])
def test_an_offices_steps_are_checked_in_a_generation_that_a_power_loss_took(repeats):
    story = Story()
    story.record = replace(story.record, generation=3)
    log = story.logs["server-0"]
    log[log.index(story.find("server-0", "commit", 1))] = line("cut", 1, checkpoint=1)
    story.logs["server-1"].insert(1, line("cut", 1, checkpoint=1))
    log.insert(5, line("fold", 1, client="office", merge=1, seqs=[0, 1], base=0))
    between = [line("resume", 2, checkpoint=1), update(2, 0 if repeats else 1)]
    for node, log in story.logs.items():
        at = [each["generation"] for each in log].index(2)
        log[at:] = between * (node == "office") + [each | {"generation": 3} for each in log[at:]]
    for server in SERVERS:
        story.find(server, "resume", 3)["merges"] = 1
    report = story.audit()
    assert report.broken == {*["once"] * repeats} and report.counts["checked"] == 1
    assert report.unchecked == Story().audit().unchecked


def test_a_followers_lost_log_does_not_excuse_a_withdrawal():
    story = Story()
    story.change_ledger(rereads=Rereads(("a",), 1, all_numbers(0, 1, JOB.train.epochs)))
    story.logs["server-1"] = []
    assert "by no reread" in story.audit().describe()


def test_a_lenders_name_may_have_a_space():
    assert not _could_hold_text("lender", "Leeds 1")
    assert _could_hold_text("side", "Leeds 1")
