"""How fast the Python client loads orders: tools/with-cluster python bench/python_load.py [RECORDS]"""

import json
import os
import sys
import time
import uuid
from collections.abc import Iterator
from datetime import datetime, timezone
from decimal import Decimal

import ledgerline

records = int(sys.argv[1]) if len(sys.argv) > 1 else 500_000
with open(os.environ["LEDGERLINE_CLUSTER_JSON"]) as file:
    db = ledgerline.Client([node["http"] for node in json.load(file)["nodes"]], timeout=30)


def orders(count: int) -> Iterator[dict[str, object]]:
    buyer, now = uuid.uuid4(), datetime.now(timezone.utc)
    for i in range(count):
        yield {
            "id": i,
            "merchant": i % 997,
            "buyer": buyer,
            "at": now,
            "status": "open",
            "total": Decimal("19.90"),
            "note": "x" * 100,
        }


def in_batches(table: ledgerline.Table, count: int) -> None:
    table.load(orders(count))


def one_by_one(table: ledgerline.Table, count: int) -> None:
    for order in orders(count):
        table.put(order)


for name, indexes, count, load in [
    ("one put at a time", {}, records // 100, one_by_one),
    ("load", {}, records, in_batches),
    ("load, with an index", {"open": {"partition": ["merchant"], "sort": ["at"]}}, records, in_batches),
]:
    table = db.table("python_load")
    table.create(["id"], indexes=indexes)
    wall, cpu = time.monotonic(), time.process_time()
    load(table, count)
    wall, cpu = time.monotonic() - wall, time.process_time() - cpu
    assert table.count() == count
    print(f"{name}: {count / wall:,.0f} records a second, and {cpu / count * 1e6:.0f} µs of Python for each")
    table.drop()
