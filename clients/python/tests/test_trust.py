import asyncio
import json
import os
import re
import shutil
import ssl
import subprocess
import tempfile
import unittest
from contextlib import closing, suppress
from pathlib import Path
from unittest import mock

import ledgerline


async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError, EOFError), closing(writer):
        while await reader.readuntil(b"\r\n\r\n"):
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")


@mock.patch("ledgerline._trust._REREAD_SECONDS", 0)
class Revocations(unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        self.own = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.own)
        self.authority = self.own / "authority"
        self.certs("127.0.0.1", "other")
        shutil.copy(self.authority / "ca.crt", self.own)

    def certs(self, *args: str) -> str:
        node = json.loads(Path(os.environ["LEDGERLINE_CLUSTER_JSON"]).read_text())["nodes"][0]
        if args[0] == "revoke":  # It writes the list, and then fails to tell that node, which has no TLS.
            args += ("--force", "--addr", node["grpc"], "--timeout", "100ms", "--certs")
        else:
            args += ("--dir",)
        command = [node["argv"][0], "certs", *args, self.authority]
        return subprocess.run(command, capture_output=True, text=True, check=False).stdout

    def revoke(self, name: str) -> bytes:
        [line] = (line for line in self.certs("list").splitlines() if name in line)
        self.certs("revoke", re.findall("[0-9a-f]{10,}", line)[0])
        return (self.authority / "revoked.crl").read_bytes()

    async def test_running_clients_heed_a_list_that_is_put_beside_their_certificate(self) -> None:
        first, second = [await asyncio.to_thread(self.revoke, name) for name in ("other", "127.0.0.1")]
        tls, node = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), self.authority / "nodes/127.0.0.1"
        tls.load_cert_chain(node / "node.crt", node / "node.key")
        server = await asyncio.start_server(answer, "127.0.0.1", 0, ssl=tls)
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with server, ledgerline.AsyncClient(address, tls=self.own, timeout=3) as awaited:
            with ledgerline.Client(address, tls=str(self.own), timeout=3) as blocking:
                # At first the list is of another node, and at last it is old, with half of another.
                for lists, refused in (b"", False), (first, False), (second, True), (first + second[:99], True):
                    (self.own / "revoked.crl").write_bytes(lists)
                    calls = awaited.status(), asyncio.to_thread(blocking.status)
                    for outcome in await asyncio.gather(*calls, return_exceptions=True):
                        self.assertIsInstance(outcome, ledgerline.Unavailable if refused else dict)
