"""Reads a job file, and the settings that are given beside it."""

import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from splitlap import parts
from splitlap.errors import UserError
from splitlap.job.keys import Job
from splitlap.toml_files import convert, read_toml


def load_job(path: Path, settings: Iterable[str] = ()) -> Job:
    """Reads a job file and `KEY=VALUE` settings. Relative paths start at the file's folder."""
    job = _convert(read_toml(path, "the job file"), settings, str(path))

    def located(name: str) -> Path:
        beside = path.parent / Path(name).expanduser()
        return (beside if beside.exists() else Path(name)).resolve()

    if located(job.model.name).is_dir():
        job = replace(job, model=replace(job.model, name=str(located(job.model.name))))
    if job.model.start_from is not None:
        job = replace(job, model=replace(job.model, start_from=str(located(job.model.start_from))))
    for key in "data", "detector", "test_data":
        if isinstance(name := getattr(job.local, key), str):
            job = replace(job, local=replace(job.local, **{key: str(located(name))}))
    return job


def with_settings(job: Job, settings: Iterable[str]) -> Job:
    return _convert(msgspec.to_builtins(job), settings, "the job")


def _convert(table: dict[str, Any], settings: Iterable[str], source: str) -> Job:
    for setting in settings:
        _apply_setting(table, setting)
    job = convert(table, Job, source, "docs/reference/keys.md lists the keys")
    parts.find("correction", job.train.correction)
    if job.train.optimizer is not None:
        parts.find("optimizer", job.train.optimizer)
    model = job.model
    if any(each.layers > model.cut or model.adapter != "lora" for each in model.cuts or ()):
        raise UserError(f"{source}: model.cuts needs LoRA, and model.client_layers as its deepest.")
    if model.freezes_first is True and 1 in (
        model.client_layers,
        *(each.layers for each in model.cuts or ()),
    ):
        raise UserError(
            f"{source}: model.freezes_first would leave an office of one layer nothing to learn. "
            "Give each at least two, or remove that key."
        )
    return job


def _apply_setting(table: dict[str, Any], setting: str) -> None:
    key, equals, text = setting.partition("=")
    *sections, name = key.strip().split(".")
    for section in sections:
        table = table.setdefault(section, {})
        if not isinstance(table, dict):
            raise UserError(f"--set {setting}: {section} is not a section of the job file.")
    if not equals:
        raise UserError(f"--set {setting}: write KEY=VALUE, such as train.epochs=2.")
    try:
        table[name] = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        table[name] = text  # the shell has eaten the quotes
