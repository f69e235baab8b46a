"""Which nodes a client believes: those that the cluster's CA has signed, and has not revoked."""

import base64
import os
import re
import ssl
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

TLS = ssl.SSLContext | str | os.PathLike[str]

_REREAD_SECONDS = 1.0
_LIST = re.compile(rb"-----BEGIN X509 CRL-----([^-]*)-----END X509 CRL-----")
_SEQUENCE = 0x30


class Trust:
    """Takes a caller's own context as it is, or else a directory such as `ledgerline certs` makes.

    The revocations are checked here, since the ssl module heeds only one list of a CA, and only at a handshake.
    """

    def __init__(self, tls: TLS | None) -> None:
        self._file: Path | None = None
        self._revoked: set[int] = set()
        self._read_at = time.monotonic()
        if tls is None or isinstance(tls, ssl.SSLContext):
            self.context = tls
            return
        directory = Path(tls).absolute()
        self.context = ssl.create_default_context(cafile=directory / "ca.crt")
        if (directory / "admin.key").exists():
            self.context.load_cert_chain(directory / "admin.crt", directory / "admin.key")
        self._file = directory / "revoked.crl"
        with suppress(FileNotFoundError):
            self._revoked.update(_serials(self._file))

    def refuses(self, connection: object) -> bool:
        """Says whether the certificate at the other end of a TLS socket or object has been revoked."""
        if not self._file or not isinstance(connection, ssl.SSLSocket | ssl.SSLObject):
            return False
        if time.monotonic() - self._read_at >= _REREAD_SECONDS:
            # A list that cannot be read may be half copied. What is known stays, so an old list undoes nothing.
            with suppress(OSError, ValueError):
                self._revoked.update(_serials(self._file))
            self._read_at = time.monotonic()
        if not self._revoked:
            return False
        try:
            certificate = connection.getpeercert()
        except OSError:  # It has been reset while it was idle, and is of no use anyway.
            return True
        return not certificate or int(str(certificate["serialNumber"]), 16) in self._revoked


def _serials(file: Path) -> Iterator[int]:
    text = file.read_bytes()
    for body in _LIST.findall(text):
        [whole] = _sequences(base64.b64decode(body))
        signed, _ = _sequences(whole)
        # RFC 5280, 5.1: the algorithm and the issuer come before the entries, which may be absent.
        for entry in _sequences(b"".join(_sequences(signed)[2:])):
            (_, serial), *_ = _elements(entry)
            yield int.from_bytes(serial, "big")
    if _LIST.sub(b"", text).strip():
        raise ValueError(f"{file} is malformed")


def _sequences(der: bytes) -> list[bytes]:
    return [content for tag, content in _elements(der) if tag == _SEQUENCE]


def _elements(der: bytes) -> Iterator[tuple[int, bytes]]:
    at = 0
    while at < len(der):
        tag, size = der[at : at + 2]
        at += 2
        if (digits := size - 0x80) > 0:
            size = int.from_bytes(der[at : at + digits], "big")
            at += digits
        yield tag, der[at : at + size]
        at += size
