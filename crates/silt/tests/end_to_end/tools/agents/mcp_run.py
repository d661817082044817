"""Does a pull-request run through `silt mcp`, with a forks-only token. Its argument is the program."""

import asyncio
import os
import sys

from mcp import ClientSession, StdioServerParameters
from mcp.client.stdio import stdio_client


async def run(session):
    async def call(tool, **arguments):
        result = await session.call_tool(tool, arguments)
        assert not result.is_error, result
        return result.structured_content

    async def refusal(tool, **arguments):
        result = await session.call_tool(tool, arguments)
        assert result.is_error, result
        return result.content[0].text

    async def rows(sql, **arguments):
        return (await call("run_sql", branch=fork, sql=sql, **arguments))["results"][-1]["rows"]

    made = await call("fork", **{"from": "shop/main"})
    fork = made["branch"]
    assert len((await call("list_branches", tenant="shop"))["items"]) == 2
    await rows("alter table orders add note text; delete from orders where id > 1500")
    assert await rows("select count(*), max(note) from orders") == [["1500", None]]
    assert await rows("select count(*) from orders", at=made["lsn"]) == [["2000"]]
    many = await call("run_sql", branch=fork, sql="table orders")
    assert many["truncated"] and many["results"][0]["row_count"] == 1500

    assert "42P01" in await refusal("run_sql", branch=fork, sql="table misspelt")
    assert "rolled back" in await refusal("run_sql", branch=fork, sql="begin; delete from orders")
    slow = "delete from orders; select pg_sleep(600)"
    assert "cancelled" in await refusal("run_sql", branch=fork, sql=slow, timeout_seconds=1)
    assert await rows("lock orders; select count(*) from orders") == [["1500"]]
    for tool, more in [("run_sql", {"sql": "drop table orders"}), ("delete", {}), ("reset", {}), ("logs", {})]:
        assert "forks-only" in await refusal(tool, branch="shop/main", **more)

    report = (await call("report", branch=fork))["report"]
    assert "note" in report and "500" in report, report
    assert "misspelt" in (await call("logs", branch=fork))["log"]
    await call("reset", branch=fork)
    assert await rows("select count(*) from orders") == [["2000"]]
    await call("delete", branch=fork)


async def main():
    server = StdioServerParameters(command=sys.argv[1], args=["mcp"], env=dict(os.environ))
    async with stdio_client(server) as streams, ClientSession(*streams) as session:
        await session.initialize()
        await run(session)


asyncio.run(main())
