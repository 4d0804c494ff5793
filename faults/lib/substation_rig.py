"""Three servers, and hosts of which the first is behind a line that can be narrowed and cut."""

import queue
import socket
import threading
import time

from log_site import CONTROL, Site, run, until  # noqa: F401
from trial import Broken, Wrong  # noqa: F401


class Direction:
    """One way of a line. All connections share its queue, which has no limit, as in a modem with a deep buffer."""

    def __init__(self, line):
        self.line, self.queue, self.lock = line, queue.SimpleQueue(), threading.Lock()
        self.waiting = self.most_waiting = self.carried = self.packets = 0
        threading.Thread(target=self.drain, daemon=True).start()

    def fill(self, source, sink):
        try:
            while data := source.recv(1400):
                with self.lock:
                    self.waiting += len(data)
                    self.most_waiting = max(self.most_waiting, self.waiting)
                self.queue.put((sink, data))
        except OSError:
            pass
        self.queue.put((sink, b""))

    def drain(self):
        while True:
            sink, data = self.queue.get()
            if rate := self.line.rate:
                time.sleep(len(data) / rate)
            with self.lock:
                self.waiting -= len(data)
            self.carried += len(data)
            self.packets += 1
            try:
                sink.sendall(data) if data else sink.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class SharedLine:
    """Carries connections at `rate` bytes a second in all, each way."""

    def __init__(self):
        self.rate, self.whole, self.ends = None, True, []
        self.up, self.down = Direction(self), Direction(self)

    def carry(self, near, far):
        threading.Thread(target=self.accept, args=(socket.create_server(near), far), daemon=True).start()

    def accept(self, listener, far):
        while True:
            near, other = listener.accept()[0], socket.socket()
            self.ends += [near, other]
            if other.connect_ex(far) or not self.whole:
                near.close(), other.close()
                continue
            for direction, ends in ((self.up, (near, other)), (self.down, (other, near))):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=direction.fill, args=ends, daemon=True).start()

    def cut(self):
        self.whole = False
        ends, self.ends = self.ends, []
        for end in ends:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def mend(self):
        self.whole = True


class Substation(Site):
    def __init__(self, trial, hosts=2):
        super().__init__(trial, hosts=hosts, named=True)
        self.line = SharedLine()
        for i in range(3):
            own = f"{self.net}.{i + 1}"
            self.line.carry((f"{self.net}.{101 + i}", self.port), (own, self.port))
            self.flags[f"server-{i}"] = ["--listen", f"{own}:{self.port}", "--http", f"{own}:{self.port + 1}"]
        self.envs["host-0"] = self.names("host-0", {i: f"{self.net}.{101 + i}" for i in range(3)})

    def create(self, name, kind, host):
        if not until(lambda: self.call("POST", "/v1/agents", dict(name=name, type=kind, host=host))[0] in (201, 409), 60):
            raise Broken(f"cannot create {name}")

    def value(self, agent, key):
        return self.call("GET", f"/v1/agents/{agent}/state?wait=false")[1].get("values", {}).get(key, {}).get("value")

    def alerts(self):
        return self.status().get("alerts", [])


def on_substation(scenario, hosts=2):
    """Runs scenario(trial, site) on a site that has not started yet, and spares its hosts their drains at the end."""
    def wrapped(trial):
        try:
            return scenario(trial, Substation(trial, hosts))
        finally:
            for process in filter(None, trial.started):
                process.kill()
    run(wrapped)
