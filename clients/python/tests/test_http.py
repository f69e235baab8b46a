"""Replies as a node or a proxy may frame them."""

import unittest

from ledgerline._http import ReplyParser


def parse(text: bytes, piece: int) -> tuple[bytes, bool]:
    parser = ReplyParser()
    for at in range(0, len(text) + piece, piece):  # The last piece is empty.
        if response := parser.feed(text[at : at + piece]):
            return response.body, parser.reusable
    raise AssertionError("the parser wants more after the end")


class Replies(unittest.TestCase):
    def test_a_reply_may_come_in_any_pieces(self) -> None:
        for text, reusable in [
            (b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nabc", True),
            (b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 3\r\n\r\nabc", False),
            (b"HTTP/1.1 200\r\nTransfer-Encoding: chunked\r\n\r\n1;x\r\na\r\n2\r\nbc\r\n0\r\nA: b\r\n\r\n", True),
            (b"HTTP/1.0 200 OK\r\n\r\nabc", False),
        ]:
            for piece in 1, 7, 1000:
                self.assertEqual(parse(text, piece), (b"abc", reusable))

    def test_a_connection_with_more_than_the_reply_is_not_used_again(self) -> None:
        self.assertEqual(parse(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\nab", 1000), (b"a", False))

    def test_a_bad_reply_is_an_error(self) -> None:
        for text, error in [
            (b"", EOFError),
            (b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nab", EOFError),
            (b"HTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\nab", ValueError),
            (b"nonsense\r\n\r\n", ValueError),
            (b"x" * 100_000, ValueError),
        ]:
            self.assertRaises(error, parse, text, 1000)
