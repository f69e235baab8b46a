import socket
import ssl
import unittest

import ledgerline


class Addresses(unittest.TestCase):
    def test_a_url_names_a_node(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as server:
            server.settimeout(30)
            url = f"http://127.0.0.1:{server.getsockname()[1]}/"
            with ledgerline.Client(url, timeout=1) as db, self.assertRaises(ledgerline.Error):
                db.table("t").get({"id": 1})
            connection, _ = server.accept()
            with connection:
                self.assertIn(b" HTTP/1.1", connection.recv(1000))

    def test_a_url_that_cannot_be_followed_is_refused(self) -> None:
        for url, tls, cause in (
            ("https://localhost:7101", None, "certificate"),
            ("http://localhost:7101", ssl.create_default_context(), "not encrypted"),
            ("http://localhost:7101/v1", None, "host:port"),
            ("http://ada:secret@localhost:7101", None, "host:port"),
        ):
            with self.subTest(url), self.assertRaisesRegex(ValueError, cause):
                ledgerline.Client(url, tls=tls)
