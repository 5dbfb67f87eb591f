"""Writes docs/reference/ from the source: `make reference`. A test fails while that is outdated."""

import argparse
import ast
import importlib
import inspect
import json
from collections.abc import Iterable, Iterator
from pathlib import Path

from msgspec import NODEFAULT, UNSET
from msgspec import inspect as types
from prometheus_client.parser import text_string_to_metric_families

from splitlap.cli.main import COMMANDS
from splitlap.job.keys import DERIVED, Job
from splitlap.job.resuming import FIXED
from splitlap.operator.monitoring.metrics import prometheus_text
from splitlap.protocol import status

FOLDER = Path(__file__).parent / "reference"
RECORDS = {
    "`status --json`": "protocol.status.Status",
    "A run's `summary.json`": "lab.summary.Summary",
    "`compare.json`": "lab.compare.measures.Comparison",
    "`study.json`": "lab.compare.study_figures.Study",
    "`plan --json`": "lab.plan.results.Plan",
    "`evaluation.json`": "operator.evaluate.evaluation.Evaluation",
    "An export's `training.json`": "learning.card.Provenance",
    "A run's `run.json`": "operator.runs.Record",
    "The commit record: `head`, `ended/ID` and `head.json`": "protocol.lifecycle.state.Commit",
    "A checkpoint's `record.json`": "protocol.ledger.Record",
    "A member of the roster": "storage.roster.Member",
    "A server's `registry.json`": "storage.registry_copy.RegistryCopy",
    "A snapshot's manifest, and `accepted.json`": "records.snapshot_file.Manifest",
    "That manifest's `contents`, in MessagePack": "records.contents.Contents",
}
PLAIN = {
    types.BoolType: "boolean",
    types.StrType: "text",
    types.BytesType: "bytes",
    types.IntType: "integer",
    types.FloatType: "number",
    types.NoneType: "null",
}


def table(heads: str, rows: Iterable[Iterable[str]]) -> Iterator[str]:
    for cells in (names := heads.split(), ["---"] * len(names), *rows):
        yield "| " + " | ".join(" ".join(x.split()).replace("|", r"\|") for x in cells) + " |"
    yield ""


def meanings(struct: type) -> dict[str, str]:
    """Returns each field's docstring, or else the comment at the end of its line."""
    found = meanings(struct.__base__) if struct.__base__.__module__.startswith("splitlap") else {}
    source = inspect.getsource(struct)
    body = ast.parse(source).body[0].body
    for node, after in zip(body, [*body[1:], None], strict=True):
        if isinstance(node, ast.AnnAssign):
            comment = source.splitlines()[node.end_lineno - 1].partition("  # ")[2]
            found[node.target.id] = after.value.value if isinstance(after, ast.Expr) else comment
    return found


def in_words(kind: types.Type, structs: list[types.StructType]) -> str:
    """Names a type, and adds to `structs` those that it has."""
    match kind:
        case types.UnionType():
            return " or ".join(in_words(each, structs) for each in kind.types)
        case types.LiteralType():
            return ", ".join(f"`{json.dumps(each)}`" for each in kind.values)
        case types.CollectionType():
            return f"[{in_words(kind.item_type, structs)}, …]"
        case types.TupleType():
            return f"[{', '.join(in_words(each, structs) for each in kind.item_types)}]"
        case types.DictType():
            return f"{{{in_words(kind.key_type, structs)}: {in_words(kind.value_type, structs)}}}"
        case types.StructType():
            structs.append(kind)
            return f"*{kind.cls.__name__}*"
        case types.IntType() | types.FloatType() if kind.le and kind.le < 10**6:
            return f"{PLAIN[type(kind)]} from {kind.ge or 0:g} to {kind.le:,g}"
    return PLAIN.get(type(kind), "any")


def keys() -> Iterator[str]:
    yield "# Job keys\n"
    yield (
        "A *derived* key that you leave out is [chosen](../job-file.md#derived-keys) before the "
        "first step. One marked † cannot change once the job has begun. `[local]` is read only by "
        "`run`, `compare` and `plan`.\n"
    )
    job = types.type_info(Job)
    sections = {x.name: x.type for x in job.fields if isinstance(x.type, types.StructType)}
    for name, section in {"": job, **sections}.items():
        rows, meaning = [], meanings(section.cls)
        for field in section.fields:
            key = f"{name}.{field.encode_name}".lstrip(".")
            if key in sections:
                continue
            is_unset = field.default in (None, UNSET, NODEFAULT)
            default = "" if is_unset else f"`{json.dumps(field.default)}`"
            rows.append(
                (
                    f"`{field.encode_name}`{' †' if key in FIXED else ''}",
                    in_words(field.type, []).replace(" or null", "").replace("null or ", ""),
                    "derived" if key in DERIVED else default,
                    meaning[field.name],
                )
            )
        yield f"## `[{name}]`\n" if name else "## Outside any section\n"
        yield from table("key values default meaning", rows)


def commands() -> Iterator[str]:
    yield "# Commands\n"
    yield "A mistake exits 2, with its cause and its cure.\n"
    for name, summary in COMMANDS.items():
        parser = argparse.ArgumentParser(add_help=False)
        importlib.import_module(f"splitlap.cli.{name}").add_arguments(parser)
        words = parser._get_formatter()
        yield f"## `splitlap {name}`\n\n{summary[0].upper()}{summary[1:]}.\n"
        rows = []
        for each in parser._actions:
            if each.help != argparse.SUPPRESS:
                value = words._format_args(each, each.dest.upper()) if each.nargs != 0 else ""
                written = " ".join([*each.option_strings[-1:], value]).strip()
                meaning = words._expand_help(each) if each.help else ""
                rows.append((f"`{written}`", "yes" if each.required else "", meaning))
        yield from table("argument required meaning", rows)


def metrics() -> Iterator[str]:
    yield "# Metrics\n"
    yield "`splitlap status DIR --serve PORT` has these at `/metrics`, for Prometheus.\n"
    text = prometheus_text(_example(types.type_info(status.Status))).decode()
    rows = []
    for family in text_string_to_metric_families(text):
        name = f"{family.name}_total" if family.type == "counter" else family.name
        labels = ", ".join(f"`{x}`" for x in family.samples[0].labels if x != "le")
        rows.append((f"`{name}`", family.type, labels, family.documentation))
    yield from table("name type labels meaning", rows)


def _example(kind: types.Type) -> object:
    """Makes a value with nothing left out, so that a status of it has every metric."""
    match kind:
        case types.StructType():
            return kind.cls(**{each.name: _example(each.type) for each in kind.fields})
        case types.UnionType():
            return _example(next(x for x in kind.types if not isinstance(x, types.NoneType)))
        case types.LiteralType():
            return kind.values[-1]
        case types.CollectionType():
            has_structs = isinstance(kind.item_type, types.StructType)
            return (_example(kind.item_type),) if has_structs else ()
        case types.TupleType():
            return tuple(map(_example, kind.item_types))
        case types.DictType():
            return {}
    return "a" if isinstance(kind, types.StrType) else 1


def records() -> Iterator[str]:
    yield "# Fields of results and stored records\n"
    yield (
        "Records are JSON unless stated, and times are Unix seconds. A field that an older record "
        "lacks takes its default. A type in italics is listed once, where it first occurs, and "
        "*Job* has the [job's keys](keys.md).\n"
    )
    listed = {Job}
    for title, path in RECORDS.items():
        module, _, name = f"splitlap.{path}".rpartition(".")
        structs = [types.type_info(getattr(importlib.import_module(module), name))]
        yield f"## {title}\n"
        for struct in structs:  # which grows
            cls = getattr(struct.cls, "__origin__", struct.cls)
            if cls in listed:
                continue
            listed.add(cls)
            shape = ", stored as an array in this order" if struct.array_like else ""
            about = " ".join((cls.__doc__ or "").split())
            yield f"*{cls.__name__}*{shape}. {about}".strip() + "\n"
            meaning = meanings(cls)
            rows = [
                (f"`{x.encode_name}`", in_words(x.type, structs), meaning.get(x.name, ""))
                for x in struct.fields
            ]
            yield from table("field type note", rows)


def pages() -> dict[Path, str]:
    note = "<!-- Generated from the source by `make reference`. -->\n\n"
    return {
        FOLDER / f"{page.__name__}.md": note + "\n".join(page())
        for page in (keys, commands, metrics, records)
    }


if __name__ == "__main__":
    for path, text in pages().items():
        path.write_text(text, encoding="utf-8")
