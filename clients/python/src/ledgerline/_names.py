"""The hash by which a commit token names a table."""

import functools
import struct

_P1, _P2, _P3 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9
_P4, _P5 = 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
_MASK = 2**64 - 1


@functools.lru_cache(maxsize=1024)
def name_hash(name: str) -> int:
    """Returns the upper 56 bits of XXH64, which the standard library lacks."""
    data, h = name.encode(), _P5
    size = len(data)
    if size >= 32:
        lanes = [_P1 + _P2, _P2, 0, -_P1]
        while len(data) >= 32:
            lanes, data = list(map(_round, lanes, struct.unpack_from("<4Q", data))), data[32:]
        h = sum(map(_rotate, lanes, (1, 7, 12, 18)))
        for lane in lanes:
            h = (h ^ _round(0, lane)) * _P1 + _P4
    h += size
    while len(data) >= 8:
        h, data = _rotate(h ^ _round(0, int.from_bytes(data[:8], "little")), 27) * _P1 + _P4, data[8:]
    if len(data) >= 4:
        h, data = _rotate(h ^ int.from_bytes(data[:4], "little") * _P1, 23) * _P2 + _P3, data[4:]
    for byte in data:
        h = _rotate(h ^ byte * _P5, 11) * _P1
    for shift, factor in (33, _P2), (29, _P3), (32, 1):
        h &= _MASK
        h = (h ^ h >> shift) * factor
    return h >> 8


def _round(lane: int, word: int) -> int:
    return _rotate(lane + word * _P2, 31) * _P1


def _rotate(n: int, bits: int) -> int:
    return (n << bits | (n & _MASK) >> (64 - bits)) & _MASK
