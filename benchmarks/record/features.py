"""What a run can cover, and the job that covers it."""

from random import Random

FEATURES = {
    "calm": "no faults",
    "storm": "only broken connections, but many",
    "away": "offices also stay away for up to 40 s",
    "slow": "servers also run at a third of their speed",
    "long": "faults for 200 s instead of 90, on three times the text",
    "resume": "a stop in the middle, and a resume with another setting",
    "rereads": "offices also edit and exclude their files",
    "chats": "fixed answers among the notes, which bring rounds",
    "feedback": "pairs and single ratings among the notes",
    "sync": "lockstep",
    "sgd": "plain SGD, which has no anchors and no rounds",
    "rank": "rank 64",
    "wide": "a model wide enough for kept graphs",
    "cuts": "each office has a cut of its own",
    "learns_a": "LoRA's A learns in the shared block",
    "one_layer": "offices run one layer, so anchors age",
    "tight": "a memory budget that refuses trips",
    "lanes": "two lanes on each server",
    "compact": "the default codec, whose rounding leaves the weights unchecked",
    "three": "three servers instead of four",
    "five": "five servers",
    "large": "servers regroup as if checkpoints were large, so a join has none",
    "deaths": "only servers' deaths, some just after a join, and few planned checkpoints",
    "joins": "only deaths of one or two servers, between a join and its commit. Add large",
    "laggard": "one server's passes take 20 times as long, twice, and nothing else fails",
    "blackouts": "only restarts of all servers, one from a backup, with offices away or new",
    "strangers": "all servers restart after one office has come, which returns after others' steps",
    "amnesia": "likewise, but it returns at once, with an empty disk",
    "windows": "one office runs under Wine. First run `tests/windows/install .venv/windows`",
    "sqlite": "SQLite for the registry, instead of etcd",
}
OFFICES = ("o0", "o1", "o2", "o3")
FIRST_OFFICE, WINDOWS_OFFICE = "o0", "o1"
SERVERS = ("s0", "s1", "s2", "s3", "s4")
LAYERS = 4


def servers(features: set[str]) -> tuple[str, ...]:
    return SERVERS[: 3 if "three" in features else 5 if "five" in features else 4]


def first_offices(features: set[str]) -> tuple[str, ...]:
    return (FIRST_OFFICE,) if features & {"strangers", "amnesia"} else OFFICES


def width(features: set[str]) -> int:
    return 512 if "wide" in features else 64


def files_of_offices(features: set[str]) -> dict[str, int]:
    """They differ, so that anchors stand for the small offices while the largest teaches."""
    sizes = (120, 40, 30, 24) if "wide" in features else (80, 48, 32, 24)
    if first_offices(features) != OFFICES:
        sizes = 32, 20, 16, 12
    times = 3 if "long" in features else 1
    return {office: times * size for office, size in zip(OFFICES, sizes, strict=True)}


def job_keys(features: set[str], draw: Random) -> dict[str, object]:
    is_wide = "wide" in features
    keys = {
        "model.name": "base",
        "model.lora_rank": 64 if "rank" in features else 16,
        "model.precision": "fp32",
        "train.sequence_length": 272 if is_wide else 64,
        "train.epochs": 2,
        "train.rounds": 3,
        "train.batch": 4,
        "train.window": draw.choice([3, 6]),
        "train.max_staleness": draw.choice([2, 4, 10]),
        "train.max_lag": draw.choice([2, 3]),
        "train.merge_every": draw.choice([1, 1, 2, 3]),
        "train.held_out_batches": 1,
        "wire.codec": "compact" if "compact" in features else "fp32",
        "checkpoint.every_seconds": draw.choice([3, 8]),
    }
    fewest = 1 if "sgd" in features else 2
    cuts = [
        {"client": office, "layers": fewest + at % (LAYERS - fewest), "window": 6}
        for at, office in enumerate(OFFICES)
    ]
    by_feature = {
        "sgd": {
            "train.optimizer": "sgd",
            "train.schedule": "constant",
            "train.learning_rate": 0.01 if is_wide else 0.05,
        },
        "sync": {"train.mode": "sync", "train.window": draw.choice([1, 2])},
        "deaths": {"checkpoint.every_seconds": 600},
        "joins": {"checkpoint.every_seconds": 600},
        "blackouts": {"model.cover": 500},  # so that a sum nearly always waits
        "chats": {"train.chat_epochs": 2},
        "cuts": {"model.client_layers": 3, "model.cuts": cuts},
        "learns_a": {"model.client_layers": 3, "model.learns_a": True},
        "one_layer": {"model.client_layers": 1},
        "tight": {"server.memory_mib": 12 if is_wide else 0.75},
    }
    for feature in sorted(features & by_feature.keys()):
        keys |= by_feature[feature]
    return keys
