"""Which cuts `client_layers = "auto"` comes to, for machines like the main job's and phi-1_5."""

from functools import partial
from random import Random
from statistics import fmean

import msgspec
import pytest
from msgspec.structs import replace

from splitlap.client.hours import Hours
from splitlap.errors import UserError
from splitlap.job import Job, Model, OwnCut, Train, with_settings
from splitlap.planning.cuts import choose_cut
from splitlap.planning.profiles import Box, Facts, Layer, OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.planning.sizing import resized, sizing_of
from splitlap.protocol.status import Sighting
from splitlap.server.gathering import work_in_shifts

MIB = 2**20
AUTO = Job(Model("any", client_layers="auto", lora_rank=16))
OFFICE = Speed(0.1, 0.15, 96 * MIB, 26 * MIB, 900 * MIB)
PROCESSORS, QUICK = Speed(0.06, 0.1), Speed()
UNCOVERED = pytest.mark.usefixtures("no_cover")


@pytest.fixture
def no_cover(monkeypatch):
    """Leaves the machines alone to limit the cut."""
    monkeypatch.setattr("splitlap.planning.cuts.cover", lambda *_: 1)


def facts_of(offices=400, servers=16, speed=PROCESSORS, mbps=35, width=2048, office=OFFICE):
    sizes = [round(10**5 * (number + 1) ** -0.7) for number in range(offices)]
    profiles = tuple(
        OfficeProfile(size, office, mbps * 1e6 / 8, 0.19, f"office-{number}")
        for number, size in enumerate(sizes)
    )
    return Facts(width, 24, 18432, profiles, (speed,) * servers, longest_input=2048)


def chosen(*settings, job=AUTO, **machines):
    return choose_cut(with_settings(job, settings), facts_of(**machines))


def derived(job, facts):
    return resolve(choose_cut(job, facts), facts)


@pytest.mark.parametrize("machines", [{"speed": QUICK}, {"mbps": 1}, {"width": 128}])
def test_offices_keep_two_layers_unless_the_servers_are_the_limit(machines):
    job = chosen(**machines)
    assert (job.model.client_layers, job.model.cuts, job.train.window) == (2, None, None)


@pytest.mark.parametrize(
    ("settings", "facts", "cut", "frozen"),
    [
        ([], {}, 2, 1),
        (["model.client_layers=5"], {}, 5, 1),
        (["model.client_layers=1"], {}, 1, 0),
        (["model.freezes_first=false"], {}, 1, 0),
        (["train.optimizer=sgd"], {}, 1, 0),
        (["train.server_learning_rate=0"], {}, 1, 0),
        ([], {"layers": 2}, 1, 0),
        ([], {"upgraded": False}, 1, 0),
    ],
)
def test_the_first_layer_is_frozen_wherever_anchors_can_use_that(settings, facts, cut, frozen):
    job = with_settings(Job(Model("any")), settings)
    model = choose_cut(job, replace(facts_of(speed=QUICK), **facts)).model
    assert (model.cut, model.frozen_layers) == (cut, frozen)
    assert frozen or settings or b"freezes_first" not in msgspec.json.encode(model)


def test_a_frozen_layer_cannot_be_an_offices_only_one():
    with pytest.raises(UserError, match="nothing to learn"):
        with_settings(AUTO, ["model.client_layers=1", "model.freezes_first=true"])


def on_one_box(offices, cores, free_gib):
    """Returns the cut for `splitlap run`, whose server has cores 0 to 7."""
    speeds = [
        replace(OFFICE, box=Box("a", tuple(cores), 1, free_gib * 2**30 + n)) for n in range(offices)
    ]
    profiles = tuple(OfficeProfile(1000, x, 4e6, 0.1, str(n)) for n, x in enumerate(speeds))
    server = replace(PROCESSORS, box=Box("a", tuple(range(8)), 8))
    facts = Facts(2048, 24, 18432, profiles, (server,), longest_input=2048)
    return choose_cut(AUTO, facts).model.cut


@UNCOVERED
def test_offices_on_one_box_share_its_cores_and_its_free_memory():
    assert on_one_box(20, range(8, 28), 100) > 16 > on_one_box(20, range(8, 10), 100) > 2
    assert on_one_box(20, range(8), 100) == 2
    assert 2 < on_one_box(20, range(8, 28), 40) < 40 * 1024 / 20 / (96 + 26) * 0.75
    assert on_one_box(20, range(8, 28), 8) == 2


def test_a_learns_at_the_offices_only_in_a_long_job():
    assert chosen(offices=100, servers=4).model.learns_a
    assert not chosen("train.max_tokens=2000000", offices=7, servers=1).model.learns_a


def test_a_stays_fixed_while_the_rank_can_still_grow():
    keys = "model.client_layers=3", "train.max_tokens=60_000_000"
    jobs = (with_settings(Job(Model("any", lora_rank=rank)), keys) for rank in (None, 16))
    free, low = (derived(job, facts_of()).model for job in jobs)
    assert (free.rank, free.learns_a, low.learns_a) == (64, False, True)


@pytest.mark.parametrize("assistant", [False, True])
def test_a_long_job_gets_a_high_rank_or_if_it_sets_a_low_one_deep_cuts(assistant):
    facts = replace(facts_of(), assistant=assistant)
    free, low = (derived(Job(Model("any", lora_rank=rank)), facts).model for rank in (None, 16))
    assert (free.rank, free.cut, free.cuts) == (128, 2, None)
    assert low == derived(AUTO, facts).model and low.cut > 6


def test_a_deadline_gets_the_rank_that_suits_the_tokens_before_it():
    jobs = (
        with_settings(Job(Model("any")), [f"train.max_seconds={x * 3600}"])
        for x in (0.25, 1, 3, 12)
    )
    assert [derived(job, facts_of()).model.rank for job in jobs] == [16, 32, 64, 128]


def test_a_rank_is_no_higher_than_a_servers_memory_holds():
    rooms = (replace(facts_of(), server_room=gib * 2**30) for gib in (-1, 5, 9, 25))
    assert [derived(Job(Model("any")), facts).model.rank for facts in rooms] == [16, 32, 64, 128]


@pytest.mark.parametrize("share", [0.001, 0.01, 0.03, 0.1, 0.3])
def test_a_job_that_begins_without_most_of_its_text_ends_with_the_same_rank_and_cut(share):
    asked, whole = Job(Model("any")), facts_of(offices=20)
    first = tuple(replace(x, per_epoch=round(share * x.per_epoch)) for x in whole.offices)
    facts = replace(whole, offices=first)
    begun = resolve(cut := choose_cut(asked, facts), facts)
    sizes = {each.name: each.per_epoch for each in whole.offices}
    grown, _ = resized(begun, sizing_of(cut, begun, facts), sizes)
    assert grown.model == derived(asked, whole).model


@pytest.mark.parametrize(
    ("settings", "width"),
    [
        (["train.max_tokens=20000000"], 2048),
        (["train.max_seconds=1800"], 2048),
        (["train.optimizer=adam"], 2048),
        ([], 1024),
    ],
)
@UNCOVERED
def test_a_job_whose_machines_are_not_worth_timing_must_ask_for_deep_cuts(settings, width):
    jobs = Job(Model("any", lora_rank=16)), AUTO
    default, asked = (chosen(*settings, job=job, width=width).model for job in jobs)
    assert (default.client_layers, default.cuts) == (2, None) and asked.cut > 2


def test_offices_work_in_shifts_if_no_hour_in_any_zone_has_nearly_all_of_the_text():
    offices, nights = list(facts_of(offices=100).offices), Hours.parse("20:00-06:00").minutes

    def with_some_away(numbers, hours_east, awaited=0):
        seen = {x.name: Sighting(hours=nights) for x in offices}
        seen |= {
            f"office-{n}": Sighting(hours=nights, utc_offset=3600 * hours_east) for n in numbers
        }
        return work_in_shifts(offices, seen, awaited)

    assert with_some_away([0, 1], 12)
    assert not (with_some_away([0, 1], 3) or with_some_away([99], 12))
    assert with_some_away([], 0, awaited=10) and not work_in_shifts(offices, {}, 10)
    assert choose_cut(AUTO, replace(facts_of(), in_shifts=True)).model.cut == 2


def test_offices_that_were_not_measured_keep_two_layers():
    facts = Facts(2048, 24, 18432, (OfficeProfile(1000),) * 7, (PROCESSORS,))
    assert choose_cut(AUTO, facts).model.cut == 2


@UNCOVERED
def test_layers_are_sized_in_int8_only_if_the_office_and_every_server_allow_it():
    int8 = Layer(0.07, 48 * MIB, 20 * MIB)
    office, server = replace(OFFICE, int8=int8), replace(PROCESSORS, int8=int8)
    assert chosen(office=office, speed=server).model.cut > chosen().model.cut
    mixed = replace(facts_of(office=office), servers=(server,) * 15 + (PROCESSORS,))
    assert choose_cut(AUTO, mixed) == chosen(speed=server) == chosen()


def test_a_job_that_is_too_short_for_a_deep_cuts_cover_gets_a_shallower_one():
    lengths = (f"train.max_tokens={tokens}" for tokens in (200_000, 200_000_000, 1_000_000_000))
    short, middling, long = (chosen(each).model.cut for each in lengths)
    assert short == 2 < middling < long < 17
    assert chosen("model.lora_rank=32").model.cut < chosen().model.cut
    assert choose_cut(AUTO, replace(facts_of(), upgraded=False)).model.cut == 1


def test_a_cut_that_the_job_sets_stays():
    assert chosen("model.client_layers=3").model.client_layers == 3


@UNCOVERED
def test_under_a_limit_one_busy_server_gets_one_deep_cut():
    job = chosen("train.max_tokens=200000", offices=7, servers=1)
    assert job.model.cut >= 12
    assert job.model.cuts is None


@pytest.mark.parametrize("memory", [2048, 3072, 4096, 8192])
@UNCOVERED
def test_over_an_epoch_small_offices_take_more_layers_within_their_memory(memory):
    job = chosen(f"clients.memory_mib={memory}", offices=100, servers=4, speed=Speed(0.04, 0.1))
    cuts = [job.cut_of(f"office-{number}") for number in range(100)]
    assert cuts[0].layers <= cuts[-1].layers == job.model.cut
    assert (cuts[0].layers > 2) == (memory > 2048)  # a few layers do not pay
    assert cuts[0].layers < job.model.cut or memory < 4096  # where one cut for all does as well
    assert job.cut_of("a newcomer").layers <= job.model.cut
    assert all(900 + x.layers * (96 + 26 * x.window) < memory for x in cuts)


@pytest.mark.parametrize("memory", [2048, 3072, 4096, 8192])
def test_at_full_size_no_office_is_given_more_than_its_memory_holds(memory):
    job = chosen(f"clients.memory_mib={memory}", speed=Speed(0.04, 0.1))
    cuts = [job.cut_of(f"office-{number}") for number in range(400)]
    assert cuts[-1].layers == job.model.cut
    assert 2 <= cuts[0].layers < job.model.cut if memory > 2048 else job.model.cut == 2
    assert all(900 + x.layers * (96 + 26 * x.window) < memory for x in cuts)


def test_an_office_that_can_take_no_layer_does_not_keep_the_others_from_taking_some():
    facts = facts_of(speed=Speed(0.05, 0.06, lanes=4))
    offices = replace(facts.offices[0], per_epoch=300_000), *facts.offices[1:]
    job = choose_cut(AUTO, replace(facts, offices=offices))
    assert job.cut_of("office-0").layers == 2 and job.model.cut > 6


@UNCOVERED
def test_the_cost_of_a_deep_offices_trip_includes_its_merges():
    job = chosen()
    shallow, deep = (job.cut_of(f"office-{number}") for number in (0, 399))
    passes = [0.1 + 0.06 * (24 - each.layers) for each in (shallow, deep)]
    assert deep.cost / shallow.cost > 1.1 * passes[1] / passes[0]


@pytest.mark.parametrize("seed", range(20))
@UNCOVERED
def test_a_long_job_gets_deep_cuts_though_timings_are_twice_off_and_one_is_far_worse(seed):
    random = Random(seed)

    def off(most=2):
        return most ** random.uniform(-1, 1)

    links, boxes, unlucky, offices = off(), off(), random.randrange(12), []
    for number in range(100):
        slow, thin = (off(1.5) * (10 if number == unlucky else 1) for _ in range(2))
        speed = replace(OFFICE, layer_seconds=0.06 * boxes * slow, fixed_seconds=0.1 * boxes * slow)
        size = round(460_000 * (number + 1) ** -1.1)
        offices.append(OfficeProfile(size, speed, 3e6 * links / thin, 0.19, str(number)))
    servers = tuple(Speed(0.045 * off(), 0.06, lanes=4) for _ in range(4))
    assert choose_cut(AUTO, Facts(2048, 24, 18432, tuple(offices), servers)).model.cut >= 10


def test_an_office_is_told_its_own_cut_and_nothing_of_the_others():
    job = chosen(speed=Speed(0.04, 0.1))
    told = job.for_client("office-0")
    assert (told.model.cut, told.model.cuts) == (job.cut_of("office-0").layers, None)


@UNCOVERED
def test_slow_links_keep_the_cut_shallow_since_merges_cross_them():
    busy = {"offices": 4, "servers": 1, "speed": Speed(0.3, 0.1)}
    cuts = (chosen("train.max_seconds=600", **busy, mbps=x).model.cut for x in (35, 1, 0.3))
    quick, slow, slowest = cuts
    assert quick > 16 and slow <= 12 and slowest == 2


def test_many_offices_do_not_get_a_block_that_the_servers_links_cannot_carry(monkeypatch):
    choose = partial(chosen, "clients.memory_mib=16384", servers=2, speed=Speed(0.004, 0.01))
    assert choose().model.cut <= 6
    monkeypatch.setattr(
        "splitlap.planning.pace.MERGING_SECONDS", 0
    )  # or that alone keeps the cut shallow
    job = choose()
    trips_a_second = 1 / (0.01 + (24 - job.model.cut) * 0.004)  # at each server
    news, merges_a_trip = job.model.cut * 18432 * 16 / 2, 1 / 128
    assert 400 * news * merges_a_trip * trips_a_second < 1e9 / 8 / 3


@UNCOVERED
def test_the_largest_office_keeps_up_with_the_tier_whose_servers_lend_it_passes():
    job, sizes = chosen(), [(number + 1) ** -0.7 for number in range(400)]
    cuts = [job.cut_of(f"office-{number}").layers for number in range(400)]
    trips_a_second = 16 / (
        PROCESSORS.fixed_seconds + (24 - fmean(cuts, sizes)) * PROCESSORS.layer_seconds
    )
    own = OFFICE.fixed_seconds + cuts[0] * OFFICE.layer_seconds
    assert 20 < trips_a_second < sum(sizes) / own


@pytest.mark.parametrize("seed", range(30))
def test_no_report_that_a_server_accepts_leaves_the_job_unresolved_or_unreadable(seed):
    pick, extremes = Random(seed).choice, [0, 5e-324, 1, 1e15]
    box = {"name": "a", "cores": pick([[], [0]]), "cores_used": pick(extremes)}
    speed = {pick(Speed.__struct_fields__[:5]): pick(extremes)}
    speed["box"] = pick([None, box | {"free_bytes": pick(extremes)}])
    speed["lanes"] = pick([1, 4096])
    speed["int8"] = pick([None, {name: pick(extremes) for name in Layer.__struct_fields__}])
    said = {"per_epoch": pick([1, 2**36]), "speed": speed, "rtt_seconds": pick(extremes)}
    try:
        odd = msgspec.convert(said | {"upload_bytes_a_second": pick(extremes)}, OfficeProfile)
    except msgspec.ValidationError as error:
        assert "that slow" in str(error)
        return
    offices = odd, OfficeProfile(1000, OFFICE, 4e6, 0.19, "sound")
    facts = Facts(2048, 24, 18432, offices, (replace(PROCESSORS, int8=PROCESSORS.layer),))
    settings = pick([[], ["train.max_staleness=10000", "clients.memory_mib=1e9"]])
    job = resolve(choose_cut(with_settings(AUTO, settings), facts), facts)
    assert msgspec.json.decode(msgspec.json.encode(job), type=Job) == job


def test_no_layer_moves_to_offices_whose_links_would_have_to_be_always_full():
    """SmolLM2 was given six layers, and made fewer trips than with one."""
    speed = Speed(0.01, 0.03, 7 * MIB, 3 * MIB, 400 * MIB)
    offices = [(12795, 200e3), (7878, 465e3), (5982, 304e3), (4833, 299e3)]
    profiles = tuple(OfficeProfile(size, speed, upload, 0.1) for size, upload in offices)
    facts = Facts(576, 30, 5184, profiles, (Speed(0.0043, 0.008),))
    job = with_settings(AUTO, ["train.max_seconds=150", "train.sequence_length=128"])
    assert choose_cut(job, facts).model.cut == 2


@UNCOVERED
def test_an_office_stays_within_its_memory_if_it_takes_as_much_as_the_worst_one_measured():
    """On phi-1_5 that was 4,464 MiB, at 20 layers and a window of 2."""
    speed = Speed(0.075, 0.15, 96 * MIB, 18.3 * MIB, 748 * MIB)
    facts = Facts(2048, 24, 18432, (OfficeProfile(1000, speed, 4e6, 0.16),) * 7, (speed,))
    job = choose_cut(with_settings(AUTO, ["train.max_tokens=200000"]), facts)

    def estimate(layers, window):
        return 748 + layers * (96 + 27 + 18.3 * window)

    assert job.model.cut >= 12
    assert 4464 * estimate(job.model.cut, job.train.window) / estimate(20, 2) <= 4096


@pytest.mark.parametrize(("offices", "servers", "is_deep"), [(400, 16, False), (25, 1, True)])
def test_lockstep_cuts_deep_only_if_a_version_far_outlasts_an_offices_trip(
    offices, servers, is_deep
):
    job = chosen("train.mode=sync", offices=offices, servers=servers, speed=Speed(0.04, 0.06))
    assert (job.model.cut > 2) == is_deep


@pytest.mark.parametrize(("window", "own"), [(3, [2, 3]), (4, [2, 4]), (8, [8, 8])])
def test_a_window_that_is_raised_later_reaches_offices_with_cuts_of_their_own(window, own):
    model = Model("any", client_layers=2, cuts=(OwnCut("a", 1, 2), OwnCut("b", 2, 4)))
    job = Job(model, train=Train(window=window))
    assert [job.for_client(name).train.window for name in "ab"] == own


@UNCOVERED
def test_a_cut_leaves_room_for_the_longest_chat_that_may_yet_come():
    facts = facts_of(offices=4, servers=1, speed=Speed(0.3, 0.1))
    job = with_settings(AUTO, ["train.max_seconds=600"])
    short, long = (choose_cut(job, replace(facts, longest_input=n)) for n in (2048, 4096))
    assert long.train.longest == 4096 and 2 < long.model.cut < short.model.cut


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="cuts are chosen once")
def test_an_office_that_has_become_slow_is_given_fewer_layers():
    first, *others = (facts := facts_of(offices=20, servers=1)).offices
    slow = facts_of(1, office=Speed(5, 7.5, 96 * MIB, 26 * MIB, 900 * MIB)).offices
    begun, later = choose_cut(AUTO, facts), replace(facts, offices=(*slow, *others))
    kept, wanted = (choose_cut(job, later).cut_of(first.name).layers for job in (begun, AUTO))
    assert kept <= wanted
