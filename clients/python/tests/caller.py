"""Makes the calls of test/client/alike_test.go, one on each line. For the table "asyncio" it uses that client."""

import asyncio
import inspect
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import ledgerline

FIRST_COUNTER, FIRST_LOADED, IN_SHOP = 1000, 10_000, {"shop": 1}


async def run(call: Any, *args: Any, **options: Any) -> Any:
    if inspect.iscoroutinefunction(call):
        return await call(*args, **options)
    return await asyncio.to_thread(call, *args, **options)


async def add_one(table: Any, id: int) -> None:
    while True:
        try:
            await run(table.update, {"id": FIRST_COUNTER + id}, add={"n": 1}, upsert=True)
            return
        except ledgerline.Overloaded:
            await asyncio.sleep(0.05)


async def answer(session: Any, name: str, words: list[str]) -> object:
    table = session.table(name)
    match words:
        case ["put" | "create" as op, id, email]:
            await run(table.put, {"id": int(id), "email": email}, if_absent=op == "create")
        case ["get", id]:
            return (await run(table.get, {"id": int(id)})).record["email"]
        case ["missing"]:
            await run(session.table("missing").get, {"id": 1})
        case ["delete", id]:
            await run(table.delete, {"id": int(id)})
        case ["lookup", email]:
            row = await run(table.index("email").lookup, {"email": email})
            return row.record["id"] if row else "none"
        case ["swap", *ids]:
            updates = [ledgerline.Update({"id": int(id)}, {"email": email}) for id, email in zip(ids, ("bob", "ann"))]
            await run(session.transact, [(name, update) for update in updates])
        case ["copy", id, to]:
            await run(table.put, {**(await run(table.get, {"id": int(id)})).record, "id": int(to)})
        case ["load", n]:
            await run(table.load, ({"id": FIRST_LOADED + id, **IN_SHOP} for id in range(int(n))))
        case ["rows", limit]:
            rows = table.index("shop").rows(IN_SHOP, limit=int(limit))
            return len([row async for row in rows] if inspect.isasyncgen(rows) else list(rows))
        case ["count"]:
            return await run(table.index("shop").count, IN_SHOP)
        case ["reshard", shards]:
            await run(table.reshard, int(shards))
            await run(table.wait_until_resharded)
        case ["add", n]:
            await asyncio.gather(*(add_one(table, id) for id in range(int(n))))
        case ["sum", n]:
            rows = await run(table.get_all, ({"id": FIRST_COUNTER + id} for id in range(int(n))))
            return sum(row.record["n"] for row in rows)
        case _:
            return "no such call"
    return "ok"


async def main(name: str, timeout: str, *addresses: str) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(32))
    kind = ledgerline.AsyncClient if name == "asyncio" else ledgerline.Client
    session = kind(addresses, timeout=float(timeout)).session()
    for line in sys.stdin:
        try:
            print(await answer(session, name, line.split()), flush=True)
        except ledgerline.Error as error:
            print(name, line.strip(), error, file=sys.stderr)
            print("no_table" if isinstance(error, ledgerline.NoTable) else error.code, flush=True)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
