"""Uses `silt mcp` through the protocol's official Python client. Run by clients.rs."""

import asyncio
import os
import sys

from mcp import ClientSession, StdioServerParameters
from mcp.client.stdio import stdio_client


async def work(session):
    async def call(tool, **arguments):
        result = await session.call_tool(tool, arguments)
        assert not result.is_error, (tool, arguments, result.content)
        return result.structured_content

    async def refusal(tool, **arguments):
        result = await session.call_tool(tool, arguments)
        assert result.is_error, (tool, arguments, result.content)
        return result.content[0].text

    async def rows(sql, **more):
        return (await call("run_sql", branch="shop/try", sql=sql, **more))["results"][-1]["rows"]

    assert (await session.initialize()).server_info.name == "silt"
    tools = {tool.name: tool for tool in (await session.list_tools()).tools}
    assert tools["diff"].annotations.read_only_hint and tools["drop"].annotations.destructive_hint
    assert all(tool.description for tool in tools.values())

    start = (await call("fork", **{"from": "shop/main"}, name="try"))["lsn"]
    assert [it["name"] for it in (await call("list_branches", tenant="shop"))["items"]] == ["main", "staging", "try"]
    change = "alter table orders add note text; delete from orders where id > 1; table orders"
    results = (await call("run_sql", branch="shop/try", sql=change))["results"]
    assert [it["row_count"] for it in results] == [0, 99, 1]
    assert (results[2]["columns"], results[2]["rows"]) == (["id", "note"], [["1", None]])
    assert await rows("select count(*) from orders", at=start) == [["100"]]
    assert "+    note text" in (await call("diff", old=f"shop/try@{start}", new="shop/try"))["diff"]

    # Mistakes are results that a model can read, and change nothing.
    assert "42P01" in await refusal("run_sql", branch="shop/try", sql="delete from orders; table absent")
    assert "rolled back" in await refusal("run_sql", branch="shop/try", sql="begin; delete from orders")
    slow = "delete from orders; select pg_sleep(600)"
    assert "cancelled" in await refusal("run_sql", branch="shop/try", sql=slow, timeout_seconds=1)
    assert await rows("lock orders; select count(*) from orders") == [["1"]]
    assert "shop/main" in await refusal("drop", branch="shop")
    for flood, count in [("select generate_series(1, 50000)", 50000), ("select repeat('x', 5000000)", 1)]:
        answer = await call("run_sql", branch="shop/try", sql=flood)
        assert answer["truncated"] and answer["results"][0]["row_count"] == count
        assert len(str(answer)) < 110_000

    # The token reaches neither main nor another tenant.
    await refusal("run_sql", branch="shop/main", sql="delete from orders")
    await refusal("fork", **{"from": "other/main"})
    await refusal("drop", branch="shop/staging")
    await refusal("reset", branch="shop/staging")
    assert [it["name"] for it in (await call("list_tenants"))["items"]] == ["shop"]

    await call("reset", branch="shop/try")
    assert await rows("select count(*) from orders") == [["100"]]
    await call("drop", branch="shop/try")
    await refusal("run_sql", branch="shop/try", sql="select 1")


async def main():
    server = StdioServerParameters(command=sys.argv[1], args=["mcp"], env=dict(os.environ))
    async with stdio_client(server) as streams, ClientSession(*streams) as session:
        await work(session)


asyncio.run(main())
