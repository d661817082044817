"""Tenants at their storage limit."""

from .access import *


def load(n):  # about n MiB that do not compress
    return (
        "insert into noise select string_agg(uuid_send(gen_random_uuid()), '')"
        f" from generate_series(1, {int(650 * n)}) n, generate_series(1, 100) group by n"
    )


def stored(c):
    return round(c.api("GET", "/tenants/shop/storage")["bytes"] / 2**20, 1)
