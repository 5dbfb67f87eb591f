"""An exception of the rules ends their generation, and never their process."""

from defective import SECRET

from splitlap.operator.status import read_status


def starts(lab):
    logs = sorted(lab.out.glob("nodes/server-*/output.log"))
    return [each.read_text().count("is listening on") for each in logs]


def test_rules_that_have_raised_are_thrown_away_with_their_unsaved_work(lab):
    lab.write_notes(offices=2, notes=12)
    job = lab.job("local.servers=4", "checkpoint.every_versions=2")
    summary = lab.complete(job, entry="defective:once_in_an_offices_message")
    reasons = [each["reason"] for each in lab.events("server-*", "regroup")]
    assert any("rules raised TypeError at ranges.py:" in each for each in reasons)
    assert summary.rollbacks and not lab.salvages() and starts(lab) == [1] * 4


def test_rules_that_raise_again_and_again_fail_the_job_and_kill_no_server(lab):
    lab.write_notes(offices=2, notes=12)
    job = lab.job("local.servers=3", "checkpoint.every_versions=2")
    summary = lab.run(job, entry="defective:always_in_a_servers_message")
    status = read_status(lab.out)
    assert (summary.ending, status.generation, starts(lab)) == ("failed", 3, [1] * 3)
    assert "TypeError at ranges.py:" in status.notice and SECRET not in status.notice
    assert status.checkpoint
