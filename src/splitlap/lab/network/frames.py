"""What a TUN device reads and writes: a virtio header, then an IPv4 packet.

The kernel may hand over a run of TCP segments as one frame, which saves most of the cost of
relaying. On a link they are still separate packets, so a frame can be cut between any two.
"""

import socket
import struct

IP = 10
TCP = IP + 20  # nothing here sends IP options
DESTINATION = slice(IP + 16, IP + 20)
SOURCE_PORT = slice(TCP, TCP + 2)
DESTINATION_PORT = slice(TCP + 2, TCP + 4)
FLAGS = TCP + 13
FIN, SYN, PUSH = 0x1, 0x2, 0x8
LARGEST = IP + 65535


def measure(frame: bytes) -> tuple[int, int]:
    """How many packets the frame stands for, and their bytes, each with its own headers."""
    if not frame[1]:
        return 1, len(frame) - IP
    start, segment = _layout(frame)
    packets = -((start - len(frame)) // segment)
    return packets, len(frame) - start + packets * (start - IP)


def opens_connection(frame: bytes) -> bool:
    return frame[IP + 9] == socket.IPPROTO_TCP and bool(frame[FLAGS] & SYN)


def excerpt(frame: bytes, first: int, end: int) -> bytes:
    """The frame of packets `first` to `end` - 1 of a run."""
    start, segment = _layout(frame)
    part = bytearray(frame[:start] + frame[start + first * segment : start + end * segment])
    if start + end * segment < len(frame):
        part[FLAGS] &= ~(FIN | PUSH)
    (sequence,) = struct.unpack_from("!I", frame, TCP + 4)
    struct.pack_into("!I", part, TCP + 4, (sequence + first * segment) % 2**32)
    struct.pack_into("!H", part, IP + 2, len(part) - IP)
    # Only IP's checksum is needed: the virtio header tells the kernel to trust TCP's.
    struct.pack_into("!H", part, IP + 10, 0)
    struct.pack_into("!H", part, IP + 10, -int.from_bytes(part[IP:TCP]) % 0xFFFF)
    return bytes(part)


def _layout(frame: bytes) -> tuple[int, int]:
    """Where the payload starts, and how much of it goes in each packet."""
    return TCP + (frame[TCP + 12] >> 4) * 4, struct.unpack_from("=H", frame, 4)[0]
