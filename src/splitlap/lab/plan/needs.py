"""The memory, disk and traffic that a job needs at a server and at its largest office."""

from splitlap.client.checkup import LOG_BYTES
from splitlap.job import Job
from splitlap.lab.plan.results import Forecast, Needs
from splitlap.lab.plan.timing import Timing
from splitlap.learning.base import Base
from splitlap.learning.model_files import weight_files
from splitlap.planning.cuts import COPIES_HELD, MEMORY_HEADROOM
from splitlap.planning.pace import trip_tokens
from splitlap.planning.profiles import Speed
from splitlap.protocol.shard.admission import Budget

TOKEN_BYTES = 4  # in an office's snapshot
OFFICE_BYTES = 2**18  # at a server, for each connection
SPARE_CHECKPOINTS = (
    4  # on a disk beside those kept: the best, the open one and two in scratch files
)
# Of the adapter at a server, outside its budget: its replica, sum, step and saved and scored
# weights. A lag adds those that passes run on, and the optimizer its share.
ADAPTER_COPIES, OPTIMIZER_COPIES = 7, 8


def server_needs(job: Job, base: Base, timing: Timing, forecast: Forecast) -> Needs:
    costs, servers, offices = timing.machines.costs, job.local.servers, forecast.offices
    copies = ADAPTER_COPIES + job.train.lag_bound + OPTIMIZER_COPIES / servers
    held = Budget.of(job, costs).limit + OFFICE_BYTES * len(offices) / servers
    checkpoints = (job.checkpoint.keep + SPARE_CHECKPOINTS) * costs.checkpoint_bytes
    return Needs(
        memory=round(timing.server_bytes + copies * costs.weights_bytes + held),
        disk=_model_bytes(base) + checkpoints + LOG_BYTES,
        sends=forecast.tier_bytes + sum(each.bytes_down for each in offices) // servers,
        receives=forecast.tier_bytes + sum(each.bytes_up for each in offices) // servers,
    )


def office_needs(job: Job, base: Base, speed: Speed, trips: int, forecast: Forecast) -> Needs:
    """Returns the most that any office needs of each. The largest has `trips` in an epoch."""
    copy = 2 * base.layer_layout(0).size * job.model.rank / base.job.model.rank  # of a layer's B

    def memory(cut: int, window: int) -> float:
        learning = cut - job.model.frozen_layers
        changing = window * learning * speed.graph_bytes + COPIES_HELD * cut * copy
        return speed.fixed_bytes + cut * speed.layer_bytes + MEMORY_HEADROOM * changing

    cuts = [(each.layers, each.window) for each in job.model.cuts or ()]
    layers = [sum(each.numel() for each in layer.parameters()) for layer in base.layers]
    ends = 2 * base.config.get_text_config().vocab_size * base.width
    own = (ends + sum(layers[: job.model.cut])) / (ends + sum(layers))
    return Needs(
        memory=round(max(memory(*x) for x in cuts or [(job.model.cut, job.train.most_in_flight)])),
        disk=round(own * _model_bytes(base)) + TOKEN_BYTES * trips * trip_tokens(job) + LOG_BYTES,
        sends=max(each.bytes_up for each in forecast.offices),
        receives=max(each.bytes_down for each in forecast.offices),
    )


def _model_bytes(base: Base) -> int:
    return sum(file.stat().st_size for file in weight_files(base.folder))
