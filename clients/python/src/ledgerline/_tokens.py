"""Merging of commit tokens, whose format internal/meta/token defines."""

import base64
from collections.abc import Iterator

from ._errors import Invalid
from ._names import name_hash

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
        self._names: dict[int, int] = {}  # the hash of each table's name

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
        named = set()
        for table, shard, era, lsn in zip(numbers, numbers, numbers, numbers):
            self._lsns[table, shard, era] = max(lsn, self._lsns.get((table, shard, era), 0))
            if shard == 0:
                self._names[table] = era
                named.add(era)
        for name in named:
            self._drop_superseded(sorted(table for table, other in self._names.items() if other == name))

    def _drop_superseded(self, tables: list[int]) -> None:
        """Of the tables of one name, keeps the last, and a trace of the first. Go's Token.DropSuperseded says why."""
        if len(tables) < 2:
            return
        earlier = sorted(key for key in self._lsns if key[0] in tables[:-1])
        for key in earlier[2:]:
            del self._lsns[key]
        for table in tables[1:-1]:
            del self._names[table]

    def token(self, table: str | None = None) -> str:
        """Given a table's name, leaves out the tables that are known to have another."""
        name = name_hash(table) if table else None
        chosen = [item for item in self._lsns.items() if not table or self._names.get(item[0][0], name) == name]
        if not chosen:
            return ""
        body = self._head + b"".join(_varint(n) for era, lsn in sorted(chosen) for n in (*era, lsn))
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
