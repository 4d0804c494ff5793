"""Takes a request to any server that will answer it."""

import contextlib
import http.client
import os
import random
import re
import ssl
import time
import urllib.parse
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import NoReturn

from .errors import HopmailError
from .messages import Json, decode
from .pool import Pool
from .revoked import RevokedServers, generation_of
from .watched import WatchedSocket

CONNECT_SECONDS = 3.0
# A server waits 15 s for the cluster, and then says so.
ANSWER_SECONDS = 18.0
# An address may be a load balancer's, so one bad certificate says nothing of the next connection's.
UNTRUSTED_IN_A_ROW = 8
FIRST_PAUSE_SECONDS = 0.02
LONGEST_PAUSE_SECONDS = 1.0
# A server refuses a longer request, and may hang up before it has all been written.
BODY_BYTES = 8 << 20
CREDENTIALS = ("ca.pem", "cert.pem", "key.pem")
ADDRESS = re.compile(r"(?:https://)?(?:([A-Za-z0-9._-]+)|\[([0-9A-Fa-f:.]+)]):([0-9]{1,5})/?")


def quote(name: str) -> str:
    return urllib.parse.quote(name, safe="")


def with_query(path: str, query: Mapping[str, object]) -> str:
    given = {name: value for name, value in query.items() if value is not None}
    return f"{path}?{urllib.parse.urlencode(given, doseq=True)}"


def may_pass(problem: Json) -> bool:
    return bool(problem.get("retry", problem["status"] >= 500 or problem["status"] in (408, 429)))


def leaves_doubt(problem: Json) -> bool:
    return bool(problem["status"] >= 500 or problem.get("outcome") == "unknown")


class Transport:
    """Safe for any thread. Every request that it is given must be safe to repeat."""

    def __init__(self, servers: Sequence[str], credentials: Path, timeout: float) -> None:
        if not servers:
            raise ValueError("name at least one server, such as 10.0.0.1:7401")
        if not timeout > 0:
            raise ValueError(f"timeout must be a number of seconds above 0, not {timeout!r}")
        self._servers = [self._parse(server) for server in servers]
        self.timeout = timeout
        for name in CREDENTIALS:
            if not (credentials / name).is_file():
                raise FileNotFoundError(f"{credentials} has no {name}; make a folder with: hopmail credentials issue")
        self._credentials = credentials
        self._loaded = self._stamps(), self._load()
        self._pools: dict[int, Pool] = {}
        self._revoked = RevokedServers(len(servers), self._ask_revoked)

    def _stamps(self) -> list[int]:
        return [(self._credentials / name).stat().st_mtime_ns for name in CREDENTIALS]

    def _load(self) -> ssl.SSLContext:
        tls = ssl.create_default_context(cafile=self._credentials / "ca.pem")
        tls.load_cert_chain(self._credentials / "cert.pem", self._credentials / "key.pem")
        tls.sslsocket_class = WatchedSocket
        return tls

    def _tls(self) -> ssl.SSLContext:
        # Files that are half replaced are tried again at the next request.
        with contextlib.suppress(OSError):
            if (stamps := self._stamps()) != self._loaded[0]:
                self._loaded = stamps, self._load()
        return self._loaded[1]

    def _ask_revoked(self, server: int) -> tuple[str, list[str]] | None:
        host, port = self._servers[server]
        connection = http.client.HTTPSConnection(host, port, timeout=CONNECT_SECONDS, context=self._tls())
        with contextlib.closing(connection), contextlib.suppress(OSError, ValueError, http.client.HTTPException):
            connection.request("GET", "/v1/revoked-servers")
            speaker = self._name_at(connection)
            names: list[str] | None = self._read(connection.getresponse())[1].get("servers")
            return None if names is None else (speaker, names)
        return None

    @staticmethod
    def _subject_at(connection: http.client.HTTPSConnection) -> list[tuple[str, str]]:
        certificate: Json = connection.sock.getpeercert() or {}
        return [field for part in certificate["subject"] for field in part]

    def _name_at(self, connection: http.client.HTTPSConnection) -> str:
        return dict(self._subject_at(connection)).get("commonName", "")

    def _require_unrevoked(self, connection: http.client.HTTPSConnection) -> None:
        if (name := self._name_at(connection)) in self._revoked:
            raise ssl.SSLCertVerificationError(f"the server {name} has been revoked")
        if self._revoked.outdates(name, generation_of(self._subject_at(connection))):
            raise ssl.SSLCertVerificationError(f"the certificate of {name} is from before a restore that left it out")

    @staticmethod
    def _parse(server: str) -> tuple[str, int]:
        parts = ADDRESS.fullmatch(server.strip())
        if not parts or not 0 < int(parts[3]) < 1 << 16:
            raise ValueError(f"a server's address must look like 10.0.0.1:7401, not {server!r}")
        return parts[1] or parts[2], int(parts[3])

    def call(self, method: str, path: str, body: bytes | None = None, headers: Mapping[str, str] | None = None,
             wait: float = 0, repeats: Callable[[Json], bool] = may_pass) -> Json:
        """Repeats a request until it succeeds or is refused for good. `wait` is how long the server may hold it."""
        return self.exchange(method, path, body, headers, wait, repeats)[0]

    def exchange(self, method: str, path: str, body: bytes | None, headers: Mapping[str, str] | None,
                 wait: float = 0, repeats: Callable[[Json], bool] = may_pass) -> tuple[Json, bool]:
        """As `call`, and also says whether an earlier attempt may have taken effect."""
        if body and len(body) > BODY_BYTES:
            detail = f"a request of {len(body)} bytes is over the limit of {BODY_BYTES}"
            raise HopmailError("too-large", detail, {"status": 413, "code": "too-large", "detail": detail,
                                                     "outcome": "not-saved", "retry": False})
        deadline = time.monotonic() + self.timeout + wait
        pause = FIRST_PAUSE_SECONDS
        in_doubt = False
        # A slow server behind a balancer may be taken for a frozen one, but only once, so that a slow call can end.
        left_silent = False
        causes: dict[int, str] = {}
        # The address of each attempt since the last that did not end at a bad certificate.
        untrusted: list[int] = []
        pool = self._pool()
        while True:
            server, connection = pool.borrow(self._tls())
            self._revoked.refresh((deadline - time.monotonic()) / 2)
            left = max(deadline - time.monotonic(), FIRST_PAUSE_SECONDS)
            sent = False
            try:
                if connection.sock is None:
                    connection.timeout = min(CONNECT_SECONDS, left, self.timeout / min(2, len(self._servers)))
                    connection.connect()
                assert isinstance(connection.sock, WatchedSocket)
                self._require_unrevoked(connection)
                connection.sock.watch(min(ANSWER_SECONDS + wait, left), wait, needs_proof=not left_silent)
                sent = True
                connection.request(method, path, body, {"Content-Type": "application/json", **(headers or {})})
                status, answer = self._read(connection.getresponse())
            except (OSError, http.client.HTTPException) as failure:
                pool.leave(server, connection)
                in_doubt |= sent and method != "GET"
                left_silent |= sent and isinstance(failure, TimeoutError)
                causes[server] = f"{connection.host}:{connection.port}: {failure!r}"
                untrusted = [*untrusted, server] if isinstance(failure, ssl.SSLCertVerificationError) else []
                last = len(untrusted) >= UNTRUSTED_IN_A_ROW or time.monotonic() + pause >= deadline
                if last and len(set(untrusted)) == len(self._servers):
                    raise HopmailError("untrusted", "; ".join(causes.values()), in_doubt=in_doubt) from failure
            else:
                untrusted = []
                # A server that is cut off from the others still answers.
                (pool.leave if status >= 500 else pool.give_back)(server, connection)
                if status < 300:
                    return answer, in_doubt
                in_doubt |= method != "GET" and leaves_doubt(answer)
                if not repeats(answer):
                    raise HopmailError(answer["code"], answer["detail"], answer, in_doubt)
                causes[server] = f"{connection.host}:{connection.port}: {answer['code']}: {answer['detail']}"
            if time.monotonic() + pause >= deadline:
                raise HopmailError(
                    "timeout", f"no success in {self.timeout:g} s. " + "; ".join(causes.values()), in_doubt=in_doubt)
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, LONGEST_PAUSE_SECONDS)

    @staticmethod
    def _read(response: http.client.HTTPResponse) -> tuple[int, Json]:
        text = response.read()
        if response.headers.get_content_type() == "application/problem+json" or (text and response.status < 300):
            return response.status, decode(text)
        if response.status < 300:
            return response.status, {}
        # It comes from something between here and the server.
        return response.status, {"status": response.status, "code": f"http-{response.status}",
                                 "detail": response.reason}

    def _pool(self) -> Pool:
        """A forked child must not use its parent's connections, on which each could read the other's answers."""
        pid = os.getpid()
        if pid not in self._pools:
            self._pools.setdefault(pid, Pool(self._servers))
        return self._pools[pid]

    def close(self) -> None:
        self._pool().close()

    def __reduce__(self) -> NoReturn:
        raise TypeError("a client cannot be deep-copied or pickled; make one in each process")
