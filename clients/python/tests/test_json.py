from ledgerline import _json


def test_only_documents_have_bytes_and_sets() -> None:
    reply = _json.decode(b'{"labels": {"$bytes": "a"}, "indexes": [{"where": {"key": {"$bytes": "eA=="}}}]}')
    assert reply == {"labels": {"$bytes": "a"}, "indexes": [{"where": {"key": b"x"}}]}
