"""The common library, and requests under a token other than the operator's."""

import os
import sys

from lib.cluster import *

CONTROL = sys.argv[1:] == ["control"]


def token(cluster, tenant, *flags):
    return json.loads(cluster.cli("--json", "token", "create", "--tenant", tenant, *flags))["secret"]


def ask(cluster, secret, method, path, body=None):
    """(status, parsed reply)"""
    connection = http.client.HTTPConnection(cluster.base, timeout=60)
    try:
        headers = {"Authorization": "Bearer " + secret, "Content-Type": "application/json"}
        connection.request(method, "/v1" + path, None if body is None else json.dumps(body), headers)
        reply = connection.getresponse()
        return reply.status, json.loads(reply.read())
    finally:
        connection.close()


def must(cluster, secret, method, path, body=None):
    status, reply = ask(cluster, secret, method, path, body)
    assert status == 200, (status, reply)
    return reply
