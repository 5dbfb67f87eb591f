from operator import attrgetter
from types import SimpleNamespace

import msgspec
import pytest

from splitlap import parts
from splitlap.errors import UserError
from splitlap.job import DERIVED, Job, Model, continued, keeping_length, with_settings
from splitlap.learning.step_size import share_for_padding
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.recipe import resolve

PHI, PYTHIA = (2048, 24, 18432), (128, 6, 1152)
BUSY = Speed(layer_seconds=0.06, fixed_seconds=0.1)
UNMEASURED = Speed()


def make_job(*settings):
    return with_settings(Job(model=Model(name="any")), settings)


def resolved(*settings, shape=PHI, offices=400, trips=2e6, mbps=35, server=UNMEASURED, **more):
    shares = [(number + 1) ** -0.7 for number in range(offices)]
    sizes = [max(1, int(trips * share / sum(shares))) for share in shares]
    profiles = tuple(OfficeProfile(size, Speed(), mbps * 1e6 / 8, 0.19) for size in sizes)
    facts = Facts(*shape, profiles, (server,) * min(16, offices), **more)
    job = resolve(make_job(*settings), facts)
    assert resolve(job, facts) == job == msgspec.json.decode(msgspec.json.encode(job), type=Job)
    return job


def test_a_wide_model_on_quick_servers_gets_only_scored_values_and_a_window_that_fills_its_link():
    job = resolved()
    assert (job.train.optimizer, job.train.schedule, job.model.rank) == ("soap", "linear", 128)
    assert job.wire.bits == (4, 2, 4, 2)
    assert job.train.batch * job.train.length == 65536
    assert job.train.most_in_flight == job.train.window >= 15


def test_the_window_covers_a_trips_time_on_one_of_a_servers_lanes():
    four_lanes = msgspec.structs.replace(BUSY, lanes=4)
    assert resolved(server=four_lanes).train.window >= 2 * resolved(server=BUSY).train.window


def test_offices_with_time_to_spare_sweep_the_head_for_busy_servers():
    assert resolved(server=BUSY).wire.bits == (4, 6, 4, 2)
    assert resolved("train.sequence_length=64", server=BUSY).wire.bits is None  # keeps no graph


def test_an_office_that_the_whole_head_would_make_the_limit_keeps_its_drafts():
    speed = Speed(layer_seconds=0.06, fixed_seconds=0.8)
    sizes = {"large": 100_000} | {f"small-{n}": 10_000 for n in range(99)}
    offices = tuple(OfficeProfile(size, speed, name=name) for name, size in sizes.items())
    facts = Facts(*PHI, offices, (BUSY,) * 16)
    job = resolve(make_job(), facts)
    assert (job.wire.bits, job.wire.drafted) == ((4, 6, 4, 2), ("large",))
    assert [job.for_client(x).wire.drafted for x in ("large", "small-0")] == [("large",), ()]
    assert continued(job, make_job()).wire == job.wire
    for unable in make_job("wire.bits=[4,4,4,2]"), make_job("train.correction=none"):
        assert resolve(unable, facts).wire.drafted is msgspec.UNSET
    assert resolve(make_job(), msgspec.structs.replace(facts, upgraded=False)).wire.bits is None


def test_hundreds_of_offices_score_less_each_so_that_a_stop_is_quick():
    assert [resolved(offices=n).train.held_out_batches for n in (40, 400, 4000)] == [8, 2, 1]


def test_bits_stay_where_links_are_not_the_limit_or_the_model_is_narrow():
    assert resolved(server=BUSY, upgraded=False).wire.bits is None
    assert resolved(shape=PYTHIA, mbps=0.5).wire.bits == (5, 2, 4, 2)


def test_far_too_many_epochs_do_not_spoil_the_first_few():
    few, many = (resolved(f"train.epochs={n}", shape=PYTHIA, offices=4, trips=20) for n in (4, 99))
    assert (many.model.rank, many.train.batch) == (few.model.rank, few.train.batch)


@pytest.mark.parametrize("setting", ['cuts=[{client="a",layers=1,window=2}]', "start_rank=4"])
def test_a_job_that_has_begun_keeps_its_cuts_and_its_start(setting):
    with pytest.raises(UserError, match=f"model.{setting.partition('=')[0]} was"):
        continued(make_job(), make_job(f"model.{setting}"))


def test_a_limit_on_tokens_counts_only_a_chats_answers():
    def derived(*settings, trips=240):
        facts = Facts(*PYTHIA, (OfficeProfile(trips, tokens=30 * trips),) * 3, (UNMEASURED,))
        job = resolve(make_job(*settings), facts)
        return job.model.rank, job.train.batch, job.train.learning_rate

    assert derived("train.max_tokens=30000") == derived()  # which is never reached
    assert derived("train.max_tokens=21600", trips=2400) == derived()


def test_a_short_job_that_returns_from_sync_mode_gets_no_longer_window_than_it_began_with():
    begun = resolve(make_job(), Facts(*PYTHIA, (OfficeProfile(36),) * 4, (UNMEASURED,)))
    lockstep = continued(begun, make_job("train.mode=sync"))
    windows = [x.train.most_in_flight for x in (begun, lockstep, continued(lockstep, make_job()))]
    assert windows == [2, 1, 2]


def test_a_delicate_model_gets_a_fine_first_tensor_on_any_link():
    assert [resolved(server=x, delicate=True).wire.bits[0] for x in (BUSY, UNMEASURED)] == [8, 8]


def test_a_deep_cut_gets_a_fine_last_tensor():
    assert resolved("model.client_layers=12", server=BUSY).wire.bits[3] == 4


def test_a_short_job_that_only_the_offices_learn_keeps_few_trips_in_flight():
    def window(*settings, trips):
        return resolved(*settings, shape=PYTHIA, offices=100, trips=trips).train.window

    frozen = "train.server_learning_rate=0"
    assert window(frozen, trips=4e3) <= 3 < window(trips=4e3) == window(frozen, trips=4e6)


def test_in_a_short_job_no_offices_window_fills_versions_in_a_row():
    """Six in a row, of 36 each, left specialists' answers unlearnt."""

    def window(*settings, offices=4, trips=36):
        facts = Facts(*PYTHIA, (OfficeProfile(trips),) * offices, (UNMEASURED,))
        return resolve(make_job(*settings), facts).train.window

    assert (window("train.batch=2"), window(trips=50)) == (2, 3)
    full = window(trips=3600)
    assert 6 <= full == window(offices=1) == window(offices=400) == window("train.epochs=100")
    assert window("train.window=6") == 6


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_the_batch_follows_the_tokens_and_not_the_offices_or_servers(mode):
    def job(*settings, offices):
        return resolved(f"train.mode={mode}", *settings, offices=offices, trips=7000)

    few, many, longer = job(offices=2), job(offices=1000), job("train.epochs=4", offices=2)
    assert few.train.batch == many.train.batch == longer.train.batch / 2 == 15
    assert longer.rate < few.rate


@pytest.mark.parametrize("mode", ["async", "sync"])
@pytest.mark.parametrize("offices", [8, 32, 100])
def test_a_short_job_of_many_offices_still_gets_many_versions(mode, offices):
    assert resolved(f"train.mode={mode}", offices=offices, trips=250).train.batch == 2


def test_a_short_job_gets_many_versions_and_a_low_rank():
    job = resolved("train.max_tokens=200000", offices=3)
    assert 200_000 / 512 / job.train.batch > 90 and job.model.rank == 16


def test_the_rank_doubles_near_where_both_ranks_gain_the_same():
    jobs = [resolved(shape=PYTHIA, offices=16, trips=tokens / 512) for tokens in (130e3, 260e3)]
    assert [job.model.rank for job in jobs] == [32, 64]


def test_beyond_the_ranks_that_are_derived_the_rate_falls_with_the_root_of_the_rank():
    jobs = (resolved(f"model.lora_rank={x}", shape=PYTHIA, trips=400) for x in (32, 64, 128, 512))
    first, *rates = (job.train.learning_rate for job in jobs)
    assert [first / rate for rate in rates] == pytest.approx([1, 2, 4], rel=0.05)


def test_a_large_batch_raises_only_the_rate_of_a_long_job():
    """At twice its usual rate, phi-1_5 of rank 128 lost 0.9 nats in two steps."""

    def rate(batch, versions):
        return resolved("model.lora_rank=128", f"train.batch={batch}", trips=batch * versions).rate

    assert rate(128, 28) == rate(8, 28) == 1.5e-3
    assert rate(8, 3000) < rate(128, 3000) < 1.5e-3


def test_slower_links_merge_less_often():
    slow, quick = (resolved(shape=PYTHIA, offices=32, trips=4e3, mbps=x) for x in (0.5, 35))
    assert slow.train.merge_every > quick.train.merge_every == 1


def test_a_deep_cut_merges_less_often_the_longer_its_job_is():
    def every(layers, trips):
        return resolved(f"model.client_layers={layers}", trips=trips, server=BUSY).train.merge_every

    assert [every(12, trips) for trips in (2e5, 2e6, 2e7)] == [1, 2, 4]
    assert every(1, 2e6) == 1


def test_a_lockstep_window_is_the_largest_offices_share_of_a_batch_within_its_memory():
    def window(*settings, **facts):
        return resolved("train.mode=sync", *settings, **facts).train.most_in_flight

    assert window() == 8  # 5.8% of 128
    assert window("train.batch=8") == 1
    assert window("train.batch=8", offices=1) == 8
    assert window("train.batch=8", "train.max_seconds=60", offices=4) == 2
    assert window("clients.memory_mib=512", offices=1) < window(offices=1) < 128


def test_a_lockstep_window_leaves_k_alone_and_a_begun_job_keeps_its_own():
    assert resolved("train.mode=sync", offices=1).train.max_staleness == 10
    begun = resolved("train.mode=sync", "train.window=1")
    assert continued(begun, make_job("train.mode=sync")).train.most_in_flight == 1


def test_lockstep_gets_the_same_recipe():
    ours, theirs = resolved(), resolved("train.mode=sync")
    assert (theirs.model, theirs.wire, theirs.rate) == (ours.model, ours.wire, ours.rate)


def test_overlap_with_a_bound_of_0_has_one_trip_in_flight_whatever_its_window():
    assert resolved("train.max_staleness=0", "train.window=6").train.most_in_flight == 1
    assert make_job("train.max_staleness=0").train.most_in_flight == 1


def test_k_leaves_room_for_results_that_overtake_each_other():
    train = resolved(shape=PYTHIA, offices=16, trips=1e4, mbps=35).train
    assert train.window > 10 and train.bound >= 1.3 * (train.window - 1)


def test_a_key_that_is_set_stays_and_the_others_fit_it():
    job = resolved("train.max_staleness=3", "train.learning_rate=1e-4", "model.lora_rank=8")
    assert (job.train.bound, job.train.window, job.rate, job.model.rank) == (3, 3, 1e-4, 8)


@pytest.mark.parametrize(
    ("setting", "rate"),
    [
        ("model.adapter=full", 2e-5),
        ("train.optimizer=adam", 5e-4),
        ("train.correction=precondition", 5e-4),
    ],
)
def test_other_rules_keep_their_constant_rates(setting, rate):
    train = resolved(setting).train
    assert (train.optimizer, train.schedule, train.learning_rate) == ("adam", "constant", rate)


def test_with_no_correction_the_rate_falls_with_the_age_that_is_allowed():
    def rate(setting):
        return resolved("train.correction=none", setting).rate

    assert [rate(f"train.max_staleness={bound}") for bound in (2, 10, 20)] == [5e-4, 1e-4, 5e-5]
    assert (rate("train.mode=sync"), rate("train.learning_rate=1.234e-3")) == (5e-4, 1.234e-3)


def test_a_job_that_has_begun_keeps_what_its_file_leaves_out():
    saved = resolved("train.sequence_length=128")
    longer = continued(saved, keeping_length(saved, make_job("train.epochs=2")))
    kept = attrgetter("train.sequence_length", *DERIVED)
    assert kept(longer) == kept(saved) and longer.train.epochs == 2
    with pytest.raises(UserError, match="lora_rank"):
        continued(saved, with_settings(saved, ["model.lora_rank=4"]))
    with pytest.raises(UserError, match="sequence_length"):
        continued(saved, with_settings(saved, ["train.sequence_length=512"]))


def test_a_packages_own_refreshing_correction_gets_the_recipe_of_refresh(monkeypatch):
    class Theirs(parts.Correction):
        refreshes = True

    ours, real = resolved(), parts.find
    entry = SimpleNamespace(load=lambda: Theirs)
    monkeypatch.setattr(parts, "find", lambda *key: entry if key[1] == "theirs" else real(*key))
    assert resolved("train.correction=theirs") == with_settings(ours, ["train.correction=theirs"])


def test_a_batch_of_a_few_tokens_gets_a_much_lower_rate():
    tiny = resolved("train.sequence_length=128", shape=PYTHIA, offices=1, trips=128)
    assert tiny.train.batch == 1 and tiny.rate < 7e-4


def test_bits_stay_where_the_largest_office_computes_for_longer_than_it_uploads():
    """At its cut it and the servers set the pace, and a coarse tensor 2 costs them a refresh."""
    office = OfficeProfile(10**5, Speed(layer_seconds=0.2, fixed_seconds=0.3), 35e6 / 8, 0.19)
    job = resolve(make_job("model.client_layers=4"), Facts(*PHI, (office,), (BUSY,) * 4))
    assert job.wire.bits == (4, 4, 4, 4)


@pytest.mark.parametrize("padding", [0.25, 0.4])
def test_above_its_floor_soaps_rate_is_cut_by_the_share_of_padding(padding):
    job = make_job("train.optimizer=soap", "train.sequence_length=128", "train.batch=16")
    assert share_for_padding(job, padding) == pytest.approx((1 - padding) ** 0.75)


@pytest.mark.parametrize(("trips", "lags"), [(6000, [6, 2, 0]), (2e6, [6, 3, 3])])
def test_a_higher_rate_bears_less_lag_unless_the_job_is_long(trips, lags):
    rates = (f"train.learning_rate={x}" for x in (4e-4, 1.2e-3, 3e-3))
    keys = "train.steady_boost=1", "model.lora_rank=16"
    assert [resolved(*keys, x, trips=trips).train.max_lag for x in rates] == lags


def test_only_a_large_models_gradients_may_lag():
    assert resolved().train.lag_bound >= 3
    assert resolved("train.max_seconds=43200", server=BUSY).train.lag_bound == 3
    assert not resolved(shape=PYTHIA).train.lag_bound
    assert not resolved("train.mode=sync").train.lag_bound


def test_a_lag_needs_several_servers_and_enough_versions():
    slow = "train.batch=32", "train.learning_rate=1e-3", "train.steady_boost=1"
    lags = [resolved(*slow, offices=16, trips=32 * n).train.max_lag for n in (16, 100, 1000)]
    assert lags == [0, 1, 2]
    assert resolved(*slow, offices=1).train.max_lag == 0


def sixteen_offices(per_epoch, last, *settings):
    prose = OfficeProfile(per_epoch, tokens=500 * per_epoch)
    facts = Facts(576, 30, 5000, (*[prose] * 15, last), (UNMEASURED,) * 2)
    return resolve(make_job("train.sequence_length=512", *settings), facts)


@pytest.mark.parametrize(
    ("tokens", "prose", "optimizer", "rehearses"),
    [
        (400, 0, "soap", True),
        (2000, 0.03, "adam", True),
        (400, 0, "sgd", False),
        (10_000, 0.2, "soap", False),
        (40_000, 0, "soap", False),  # long answers are much like prose
    ],
)
def test_a_base_model_rehearses_if_it_has_little_but_short_answers(
    tokens, prose, optimizer, rehearses
):
    facts = Facts(*PYTHIA, (OfficeProfile(100, tokens=tokens, prose=prose),), (UNMEASURED,))
    job = make_job("train.sequence_length=512", f"train.optimizer={optimizer}")
    assert bool(resolve(job, facts).model.rehearsal) == rehearses


def test_an_office_of_chats_costs_the_others_no_lag():
    for last in OfficeProfile(72, tokens=3400), OfficeProfile(72):
        assert sixteen_offices(1000, last).train.max_lag == 1


def test_a_short_time_limit_gets_no_lag_though_the_servers_were_not_timed():
    slow = "train.batch=4", "train.learning_rate=1e-3", "train.steady_boost=1", "model.lora_rank=16"
    jobs = [resolved(*slow, f"train.max_seconds={n}", offices=24) for n in (120, 3600)]
    assert [job.train.max_lag for job in jobs] == [0, 2]


def test_no_lag_is_derived_that_would_bring_the_refresh_back():
    train = resolved("train.correction=none").train
    assert train.max_lag is None and not train.refreshes
