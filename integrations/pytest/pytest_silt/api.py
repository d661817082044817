"""Makes and deletes forks through Silt's HTTP API."""

from __future__ import annotations

import dataclasses
import http.client
import json
import os
import ssl
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
import warnings
from typing import Any

# The cluster deletes a fork this long after its last renewal, even if pytest was killed.
TTL_SECONDS = 3600
RENEWAL_SECONDS = 300
ATTEMPT_SECONDS = 45
RETRY_SECONDS = 60


class SiltError(Exception):
    """A request was refused, or no controller answered. `code` is the API's, such as `not_found`."""

    def __init__(self, message: str, code: str | None = None) -> None:
        super().__init__(message)
        self.code = code


@dataclasses.dataclass(frozen=True)
class Fork:
    """A branch that the plugin made. The URL holds a password, so failure reports leave it out."""

    path: str
    url: str = dataclasses.field(repr=False)


class Client:
    """Uses SILT_URL, which may list several controllers, SILT_TOKEN and SILT_CA_FILE."""

    def __init__(self) -> None:
        for name in ("SILT_URL", "SILT_TOKEN"):
            if not os.environ.get(name):
                raise SiltError(f"{name} is not set")
        self._urls = [url.strip().rstrip("/") for url in os.environ["SILT_URL"].split(",")]
        self._token = os.environ["SILT_TOKEN"].strip()
        trust = ssl.create_default_context(cafile=os.environ.get("SILT_CA_FILE") or None)
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
        self._opener = urllib.request.build_opener(*handlers)
        self._in_use: set[Fork] = set()
        self._closed = threading.Event()
        threading.Thread(target=self._renew, name="silt-renewal", daemon=True).start()

    def fork(self, parent: str) -> Fork:
        """Forks `parent`, given as TENANT/BRANCH, and starts the fork's Postgres."""
        tenant, _, branch = parent.partition("/")
        if not (tenant and branch):
            raise SiltError(f"{parent!r} is not a tenant and a branch, such as shop/main")
        name = f"pytest-{uuid.uuid4().hex[:16]}"
        body = {"name": name, "from": branch, "ttl_seconds": TTL_SECONDS, "label": "pytest", "start": True}
        made = self._call("POST", f"{urllib.parse.quote(tenant, safe='')}/branches", body)
        if not made.get("url"):
            raise SiltError("the cluster has no gateway")
        if made.get("lost_unlogged_rows"):
            warnings.warn(f"the unlogged tables of {parent} may be empty in its fork", stacklevel=1)
        fork = Fork(f"{tenant}/{name}", made["url"])
        self._in_use.add(fork)
        return fork

    def release(self, fork: Fork, keep: bool = False) -> None:
        """Deletes the fork, or with `keep` leaves it to expire."""
        self._in_use.discard(fork)
        if not keep:
            self._tend("DELETE", fork)

    def close(self) -> None:
        self._closed.set()
        for fork in list(self._in_use):
            self.release(fork)

    def _renew(self) -> None:
        while not self._closed.wait(RENEWAL_SECONDS):
            for fork in list(self._in_use):
                self._tend("PATCH", fork, {"ttl_seconds": TTL_SECONDS})

    def _tend(self, method: str, fork: Fork, body: object = None) -> None:
        """A failure here says nothing about the code under test, so it is only a warning."""
        try:
            self._call(method, fork.path.replace("/", "/branches/"), body)
        except SiltError as error:
            if error.code != "not_found":
                warnings.warn(f"{fork.path} is left to expire: {error}", stacklevel=1)

    def _call(self, method: str, path: str, body: object) -> Any:
        __tracebackhide__ = True  # its variables hold the token
        headers = {
            "Authorization": f"Bearer {self._token}",
            "Content-Type": "application/json",
            "Idempotency-Key": uuid.uuid4().hex,
        }
        data = None if body is None else json.dumps(body).encode()
        deadline, pause = time.monotonic() + RETRY_SECONDS, 0.05
        while True:
            for url in list(self._urls):
                request = urllib.request.Request(f"{url}/v1/tenants/{path}", data, headers, method=method)
                reply, failure = self._attempt(request)
                if failure is None:
                    # The next request goes first to the controller that has answered.
                    self._urls = [url, *(other for other in self._urls if other != url)]
                    return reply
                if not failure.get("retry") or time.monotonic() > deadline:
                    raise SiltError(failure.get("message"), failure.get("code"))
            time.sleep(pause)
            pause = min(2 * pause, 1)

    def _attempt(self, request: urllib.request.Request) -> tuple[Any, Any]:
        """Returns the reply and None, or None and a failure in the API's form."""
        __tracebackhide__ = True
        try:
            with self._opener.open(request, timeout=ATTEMPT_SECONDS) as reply:
                return json.load(reply), None
        except urllib.error.HTTPError as error:
            with error:
                try:
                    return None, json.load(error)
                except (OSError, ValueError, http.client.HTTPException):
                    return None, {"message": f"{request.host}: {error}", "retry": error.code >= 500}
        except (OSError, ValueError, http.client.HTTPException) as error:
            is_untrusted = isinstance(getattr(error, "reason", None), ssl.SSLCertVerificationError)
            return None, {"message": f"cannot reach {request.host}: {error}", "retry": not is_untrusted}
