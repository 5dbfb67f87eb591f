"""`splitlap fetch`: downloads the finished model to an office."""

import argparse
import asyncio

import torch
from msgspec.structs import replace
from safetensors import SafetensorError

from splitlap.cli.common import add_export_arguments, add_job_number_argument, clean_up_on_sigterm
from splitlap.cli.node import add_office_arguments, office_options
from splitlap.client.preparation import base_model
from splitlap.client.requests import ask_settings, ask_weights
from splitlap.errors import UserError
from splitlap.job import with_rank
from splitlap.learning.export import export
from splitlap.learning.model import describe
from splitlap.learning.threads import use_cores
from splitlap.records.dataset import accepted_digests
from splitlap.storage.contents import read_weights
from splitlap.storage.jobs import job_folder
from splitlap.wire.transfer import FILES_FOLDER

HEADER_BYTES = 2**20  # and the steps and names of 5,000 offices


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_office_arguments(parser)
    add_export_arguments(parser)
    add_job_number_argument(parser)


def run(arguments: argparse.Namespace) -> int:
    clean_up_on_sigterm()
    options = office_options(arguments)
    use_cores(options.cores)
    settings = asyncio.run(ask_settings(options, arguments.job))
    base, job = base_model(options, settings, whole=True), settings.job
    shape = describe(base, job)
    sizes = [shape.client.size, shape.server.size]
    weights = asyncio.run(ask_weights(options, 4 * sum(sizes) + HEADER_BYTES, settings.id))
    unusable = UserError("the server sent weights that do not fit the model. Tell the operator.")
    try:
        client, server = read_weights(weights.payload)
    except (SafetensorError, KeyError) as error:
        raise unusable from error
    count = client.numel() + server.numel()
    if job.model.adapter == "lora" and (rank := job.model.rank * count // sum(sizes)):
        sizes = [size // job.model.rank * rank for size in sizes]  # it may have grown since
        job = with_rank(job, rank)
    if (client.dim(), server.dim(), count) != (1, 1, sum(sizes)):
        raise unusable
    client, server = torch.cat([client, server]).split(sizes)  # this office's cut may be its own
    if base == options.model:  # so that the adapter loads here
        job = replace(job, model=replace(job.model, name=str(base.resolve())))
    export(
        base,
        job,
        client,
        server,
        arguments.out,
        arguments.merged,
        weights.checkpoint,
        weights.steps,
        weights.older_split,
        with_base=base.parent.name == FILES_FOLDER,  # an office that leaves deletes its state
        snapshots=accepted_digests(job_folder(options.folder, settings.id)),
        trained_on=settings.model,
        unlearnt=weights.unlearnt,
        earlier=weights.earlier,
        recited=weights.recited,
    )
    print(f"Wrote the model, as of checkpoint {weights.checkpoint}, to {arguments.out}.")
    return 0
