"""Takes a request to any server that will answer it."""

import contextlib
import http.client
import random
import ssl
import threading
import time
import urllib.parse
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from .errors import HopmailError
from .messages import Json, decode
from .revoked import RevokedServers

CONNECT_SECONDS = 3.0
# A server waits 15 s for the cluster, and then says so.
ANSWER_SECONDS = 18.0
# A connection that has been idle for longer may have been closed, which would put its next request in doubt.
IDLE_SECONDS = 20.0
FIRST_PAUSE_SECONDS = 0.02
LONGEST_PAUSE_SECONDS = 1.0
CREDENTIALS = ("ca.pem", "cert.pem", "key.pem")


def quote(name: str) -> str:
    return urllib.parse.quote(name, safe="")


def with_query(path: str, query: Mapping[str, object]) -> str:
    given = {name: value for name, value in query.items() if value is not None}
    return f"{path}?{urllib.parse.urlencode(given, doseq=True)}"


def may_pass(problem: Json) -> bool:
    return bool(problem.get("retry", problem["status"] >= 500 or problem["status"] in (408, 429)))


class Transport:
    """Safe for any thread. Every request that it is given must be safe to repeat."""

    def __init__(self, servers: Sequence[str], credentials: Path, timeout: float) -> None:
        if not servers:
            raise ValueError("name at least one server, such as 10.0.0.1:7401")
        self._servers = [self._parse(server) for server in servers]
        self._timeout = timeout
        for name in CREDENTIALS:
            if not (credentials / name).is_file():
                raise FileNotFoundError(f"{credentials} has no {name}; make a folder with: hopmail credentials issue")
        self._credentials = credentials
        self._loaded = self._stamps()
        self._tls = self._load()
        self._lock = threading.Lock()
        self._current = random.randrange(len(servers))
        self._idle: list[tuple[http.client.HTTPSConnection, float]] = []
        self._revoked = RevokedServers(len(servers), self._ask_revoked)

    def _stamps(self) -> list[int]:
        return [(self._credentials / name).stat().st_mtime_ns for name in CREDENTIALS]

    def _load(self) -> ssl.SSLContext:
        tls = ssl.create_default_context(cafile=self._credentials / "ca.pem")
        tls.load_cert_chain(self._credentials / "cert.pem", self._credentials / "key.pem")
        return tls

    def _follow_renewal(self) -> None:
        # Files that are half replaced are tried again at the next request.
        with contextlib.suppress(OSError):
            if (stamps := self._stamps()) != self._loaded:
                self._tls, self._loaded = self._load(), stamps

    def _ask_revoked(self, server: int) -> list[str] | None:
        host, port = self._servers[server]
        connection = http.client.HTTPSConnection(host, port, timeout=CONNECT_SECONDS, context=self._tls)
        with contextlib.closing(connection), contextlib.suppress(OSError, ValueError, http.client.HTTPException):
            connection.request("GET", "/v1/revoked-servers")
            names: list[str] | None = self._read(connection.getresponse())[1].get("servers")
            return names
        return None

    def _require_unrevoked(self, connection: http.client.HTTPSConnection) -> None:
        certificate: Json = connection.sock.getpeercert() or {}
        for part in certificate["subject"]:
            for key, name in part:
                if key == "commonName" and name in self._revoked:
                    raise ssl.SSLCertVerificationError(f"the server {name} has been revoked")

    @staticmethod
    def _parse(server: str) -> tuple[str, int]:
        url = urllib.parse.urlsplit(server if "//" in server else f"https://{server}")
        if url.scheme != "https" or not url.hostname or not url.port or url.path not in ("", "/"):
            raise ValueError(f"a server's address must look like 10.0.0.1:7401, not {server!r}")
        return url.hostname, url.port

    def call(self, method: str, path: str, body: bytes | None = None, headers: Mapping[str, str] | None = None,
             wait: float = 0, repeats: Callable[[Json], bool] = may_pass) -> Json:
        """Repeats a request until it succeeds or is refused for good. `wait` is how long the server may hold it."""
        deadline = time.monotonic() + self._timeout + wait
        pause = FIRST_PAUSE_SECONDS
        in_doubt = False
        causes: dict[int, str] = {}
        untrusted = set()
        while True:
            server, connection = self._borrow()
            self._revoked.refresh((deadline - time.monotonic()) / 2)
            left = max(deadline - time.monotonic(), FIRST_PAUSE_SECONDS)
            sent = False
            try:
                if connection.sock is None:
                    connection.timeout = min(CONNECT_SECONDS, left)
                    connection.connect()
                assert connection.sock is not None
                self._require_unrevoked(connection)
                connection.sock.settimeout(min(ANSWER_SECONDS + wait, left))
                sent = True
                connection.request(method, path, body, {"Content-Type": "application/json", **(headers or {})})
                status, answer = self._read(connection.getresponse())
            except (OSError, http.client.HTTPException) as failure:
                self._leave(server, connection)
                in_doubt |= sent and method != "GET"
                causes[server] = f"{connection.host}:{connection.port}: {failure!r}"
                if isinstance(failure, ssl.SSLCertVerificationError):
                    untrusted.add(server)
                if len(untrusted) == len(self._servers):
                    raise HopmailError("untrusted", "; ".join(causes.values()), in_doubt=in_doubt) from failure
            else:
                # A server that is cut off from the others still answers.
                (self._leave if status >= 500 else self._give_back)(server, connection)
                if status < 300:
                    return answer
                in_doubt |= method != "GET" and (status >= 500 or answer.get("outcome") == "unknown")
                if not repeats(answer):
                    raise HopmailError(answer["code"], answer["detail"], answer, in_doubt)
                causes[server] = f"{connection.host}:{connection.port}: {answer['code']}: {answer['detail']}"
            if time.monotonic() + pause >= deadline:
                raise HopmailError(
                    "timeout", f"no success in {self._timeout:g} s. " + "; ".join(causes.values()), in_doubt=in_doubt)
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

    def _borrow(self) -> tuple[int, http.client.HTTPSConnection]:
        with self._lock:
            self._follow_renewal()
            while self._idle:
                connection, since = self._idle.pop()
                if time.monotonic() - since < IDLE_SECONDS and connection.sock and connection.sock.context is self._tls:
                    return self._current, connection
                connection.close()
            host, port = self._servers[self._current]
            return self._current, http.client.HTTPSConnection(host, port, context=self._tls)

    def _give_back(self, server: int, connection: http.client.HTTPSConnection) -> None:
        with self._lock:
            if server == self._current:
                self._idle.append((connection, time.monotonic()))
            else:
                connection.close()

    def _leave(self, server: int, connection: http.client.HTTPSConnection) -> None:
        connection.close()
        with self._lock:
            if server == self._current:
                self._current = (server + 1) % len(self._servers)
                self._close_idle()

    def _close_idle(self) -> None:
        while self._idle:
            self._idle.pop()[0].close()

    def close(self) -> None:
        with self._lock:
            self._close_idle()
