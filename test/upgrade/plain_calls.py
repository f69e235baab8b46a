"""Makes the last release's calls through this release's Python client. The argument is a node's HTTP address."""

import sys

import ledgerline

table = ledgerline.Client(sys.argv[1:], timeout=120).session().table("by_python")
table.create(["id"], shards=1)
index = table.index("by_email")
index.create(["email"], unique=True, shards=1)
index.wait_until_ready()
table.put({"id": 1, "email": "ann", "note": "new"}, if_absent=True)
table.update({"id": 1}, {"n": 2}, ["note"])

want = {"id": 1, "email": "ann", "n": 2}
assert table.get({"id": 1}).record == want
assert [row.record for row in index.query({"email": "ann"}, filter=[("n", "gt", 1)]).rows] == [want]
assert [row.record for row in table.scan()] == [want]

table.delete({"id": 1})
index.drop()
table.drop()
