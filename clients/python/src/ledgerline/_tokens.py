"""Merging of commit tokens, whose format internal/meta/token defines."""

import base64
from collections.abc import Iterator

from ._errors import Invalid

_FORMAT = 2
_HEAD = 1 + 8  # the format and the cluster
_CHECKSUM = 4


class Positions:
    """The highest LSN of each era of each shard among some tokens of one cluster.

    No era stands for another, since a restore may have lost the end of any.
    """

    def __init__(self) -> None:
        self._head = b""
        self._lsns: dict[tuple[int, int, int], int] = {}

    @property
    def cluster(self) -> str | None:
        """The cluster's id, as its nodes spell it. None until there is a token."""
        return self._head[1:_HEAD].hex() or None

    def add(self, token: str) -> None:
        if not token:
            return
        try:
            data = base64.urlsafe_b64decode(token + "=" * (-len(token) % 4))
        except ValueError:
            data = b""
        body = data[:-_CHECKSUM]
        if len(body) <= _HEAD or body[0] != _FORMAT or data[-_CHECKSUM:] != _crc32c(body):
            raise Invalid("the token is damaged, or in a format that this client does not know")
        if self._head not in (b"", body[:_HEAD]):
            raise Invalid("the tokens are from different clusters")
        self._head = body[:_HEAD]
        numbers = _read_varints(body[_HEAD:])
        for table, shard, era, lsn in zip(numbers, numbers, numbers, numbers):
            self._lsns[table, shard, era] = max(lsn, self._lsns.get((table, shard, era), 0))

    def token(self) -> str:
        if not self._lsns:
            return ""
        body = self._head + b"".join(_varint(n) for era, lsn in sorted(self._lsns.items()) for n in (*era, lsn))
        return base64.urlsafe_b64encode(body + _crc32c(body)).decode().rstrip("=")


def merge_tokens(*tokens: str) -> str:
    """Returns one token that stands for all the given ones. "" stands for none."""
    positions = Positions()
    for token in tokens:
        positions.add(token)
    return positions.token()


def _read_varints(data: bytes) -> Iterator[int]:
    n = shift = 0
    for byte in data:
        n, shift = n | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            yield n
            n = shift = 0


def _varint(n: int) -> bytes:
    return bytes([n]) if n < 0x80 else bytes([n & 0x7F | 0x80]) + _varint(n >> 7)


def _crc32c(data: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return (crc ^ 0xFFFFFFFF).to_bytes(_CHECKSUM, "big")
