"""Gives HTTP orders as the manual says: with the ETag of what they are given to, and again if another order came first."""

import itertools
import random
import re
import time
import uuid

# An order's path, and where its tag is read. The list of bundles has the tag of the status, and costs less.
SOURCES = [(r"(/v1/agents/[^/]+)/[a-z-]+", r"\1"),
           (r"(/v1/servers/[^/]+)/trust-disk", r"\1"),
           (r"/v1/(drain|undrain|unlock|hosts|host-moves|balancing|devices|servers|bundles)\b.*", "/v1/bundles")]


def source(method, path):
    """Where that request's tag is read, or None if it needs none."""
    found = (match.expand(where) for pattern, where in SOURCES if (match := re.fullmatch(pattern, path)))
    return next(found, None) if method in ("POST", "DELETE") else None


def tag(link, path, headers=None):
    """The header for one order, which the caller may then hold up as it likes."""
    link.request("GET", path, headers=headers or {})
    answer = link.getresponse()
    answer.read()
    return {"If-Match": answer.headers["ETag"]}


def exchange(link, method, path, body=None, headers=None):
    """Makes one call on that connection, and gives (status, bytes). A request that brings a tag is sent just once."""
    headers = headers or {}

    def once(method, path, body, extra):
        link.request(method, path, body, headers | extra)
        answer = link.getresponse()
        return answer.status, answer.read(), answer.headers["ETag"]

    where, opens = source(method, path), (method, path) == ("POST", "/v1/lanes")
    if "If-Match" in headers or not (where or opens):
        return once(method, path, body, {})[:2]
    etag = None
    for losses in itertools.count():
        if where:
            status, text, etag = once("GET", where, None, {})
            if status != 200:
                return status, text
        # Releases before 0.5.0 give no tag. The key keeps two callers' equal orders two.
        status, text, etag = once(method, path, body, {"Idempotency-Key": uuid.uuid4().hex} | ({"If-Match": etag} if etag else {}))
        if status not in (412, 428) or b'"outcome"' in text or not (where or etag):
            return status, text
        if status == 412:
            time.sleep(random.uniform(0, min(2, 0.1 * 2**losses)))
