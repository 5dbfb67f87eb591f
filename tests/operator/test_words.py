from splitlap.operator.monitoring.words import about, facts
from splitlap.protocol.status import ClientLoad, ClientStatus, LossPoint, Status


def test_the_newest_loss_is_set_against_the_start_of_its_own_curve():
    """The figures before and after cover only the offices that scored last."""
    curve = [LossPoint(0, 0, 0, 4.0), LossPoint(1, 100, 9, 3.9)]
    status = Status(mode="async", checkpoint=1, loss_before=4.5, loss_after=4.4, losses=curve)
    assert facts(status)[0] == ("Held-out loss", "3.9000", "from 4.0000")


def test_offices_that_are_out_of_the_job_are_not_counted_among_its_own():
    states = "training", "absent", "left", "revoked", "removed", "excluded"
    offices = [ClientStatus(state, state, None, 0, 0, ClientLoad()) for state in states]
    assert about(Status(mode="async", clients=offices)) == "2 offices"
