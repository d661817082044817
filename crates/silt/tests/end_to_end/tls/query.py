"""Prints 42, fetched from DATABASE_URL by the driver that the argument names."""

import asyncio
import os
import sys

import asyncpg
import sqlalchemy
from sqlalchemy.ext.asyncio import create_async_engine

URL, QUERY = os.environ["DATABASE_URL"], "select 6 * 7"


async def main(driver: str) -> int:
    if driver == "asyncpg":
        return await (await asyncpg.connect(URL)).fetchval(QUERY)
    if driver == "sqlalchemy-asyncpg":
        async with create_async_engine(URL).connect() as connection:
            return await connection.scalar(sqlalchemy.text(QUERY))
    with sqlalchemy.create_engine(URL).connect() as connection:
        return connection.scalar(sqlalchemy.text(QUERY))


print(asyncio.run(main(sys.argv[1])))
