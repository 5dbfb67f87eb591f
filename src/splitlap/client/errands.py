"""Short visits to the servers. They take no lock, so they work beside a running client."""

import io
from contextlib import closing
from types import UnionType

from splitlap.client.dialler import FROM_SERVER, Dialler, OfficeOptions
from splitlap.client.enrol import enrol
from splitlap.errors import UserError
from splitlap.protocol import messages as m
from splitlap.wire.channel import DEFAULT_LIMIT, PIECE_BYTES, Channel, ChannelClosed

REACH_CURE = (
    "Let this box out through the firewall to the servers' ports, or give your proxy with "
    "--proxy. If the way is open, ask the operator whether the servers are running."
)


async def open_dialler(options: OfficeOptions) -> Dialler:
    """Raises `ChannelClosed` if the office has yet to enrol and no server answers."""
    enrolled = await enrol(options.invite, options.folder, options.proxy, keep_trying=False)
    return Dialler(options, *enrolled)


async def ask_settings(options: OfficeOptions) -> m.Settings:
    answer = await _first_answer(options, None, m.Settings)
    assert isinstance(answer, m.Settings)
    return answer


async def ask_weights(options: OfficeOptions, most_bytes: int) -> m.Weights:
    answer = await _first_answer(options, m.Fetch(), m.Weights | m.Refused, most_bytes)
    if isinstance(answer, m.Refused):
        raise UserError(answer.reason)
    assert isinstance(answer, m.Weights)
    return answer


async def leave(options: OfficeOptions) -> None:
    await _first_answer(options, m.Leave(), m.Refused)


async def _first_answer(
    options: OfficeOptions,
    request: m.Message | None,
    expected: type[m.Message] | UnionType,
    most_bytes: int = DEFAULT_LIMIT,
) -> m.Message:
    """Asks each server once. One that cannot help, such as one with no copy, hangs up."""
    try:
        dialler = await open_dialler(options)
    except ChannelClosed as closed:
        raise UserError(f"no server answers ({closed.reason}). {REACH_CURE}") from closed
    problems: dict[str, str] = {}
    while address := next((each for each in dialler.servers if each not in problems), None):
        try:
            channel, settings = await dialler.greet(address)
            with closing(channel):
                if request is None:
                    return settings
                channel.limit = most_bytes
                channel.send(request)
                answer = await _whole_answer(channel)
            if isinstance(answer, expected):
                return answer
            problems[address] = f"an unexpected {type(answer).__name__}"
        except ChannelClosed as closed:
            problems[address] = closed.reason
    listed = "".join(f"\n  {address}: {problem}" for address, problem in problems.items())
    raise UserError(f"no server could do this. {REACH_CURE}{listed}")


async def _whole_answer(channel: Channel) -> m.Message:
    """Weights come in pieces, up to a short one."""
    payload = io.BytesIO()
    while isinstance(answer := await channel.receive(FROM_SERVER), m.Weights):
        payload.write(answer.payload)
        if payload.tell() > channel.limit:
            raise ChannelClosed(f"weights larger than the limit of {channel.limit} bytes")
        if len(answer.payload) != PIECE_BYTES:
            return m.Weights(answer.checkpoint, payload.getvalue())
    return answer
