"""A small cluster behind record-check's proxy, with calls that must succeed."""

import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from types import SimpleNamespace

HERE = Path(__file__).resolve().parent
sys.path[:0] = [str(HERE), str(HERE.parent / "record-check")]
from cluster import Cluster, Stall
from trial import Broken, run, until

CONTROL = "--control" in sys.argv


class Site(Cluster):
    settings = ""  # More lines for the top of the machines' file

    def cli(self, *args, **options):
        if args[0] == "init":
            args[1].write_text(self.settings + args[1].read_text())
        return super().cli(*args, **options)

    def api(self, method, path, body=None, server=None):
        code, answer, _ = self.call(method, path, body, timeout=20, server=server)
        if code // 100 != 2:
            raise Broken(f"{method} {path}: {code} {answer}")
        return answer

    def begin_recall(self, agent, **body):
        """A recall is answered only once it is finished, which a cut may prevent. Gives a function that, after the heal, sees it finish."""
        call = ThreadPoolExecutor(1).submit(self.call, "POST", f"/v1/agents/{agent}/recall", body, timeout=20)
        wait([call], 0.3)

        def finish():
            code, answer, _ = call.result()
            if code // 100 != 2 and answer.get("code") != "timeout":
                raise Broken(f"the recall of {agent}: {code} {answer}")
            # A timeout says nothing of the order, so only the audit trail shows that it was obeyed.
            action, whom = "discard" if body.get("discard") else "recall", body.get("receiver", "all")
            if not any((entry["action"], entry["subject"]) == (action, agent) and entry["detail"].endswith(f" to {whom}") for entry in self.audit()):
                raise Broken(f"the recall of {agent} was never obeyed: {code} {answer}")
            if not until(lambda: self.api("GET", f"/v1/agents/{agent}")["outbox"] == 0, 30):
                raise Broken(f"the recall of {agent} did not finish")

        return finish

    def send(self, agent, kind, server=None, **value):
        lane = self.api("POST", "/v1/lanes", dict(agent=agent), server)
        self.api("PUT", f"/v1/lanes/{lane['id']}/messages/{lane['next']}", dict(kind=kind, value=value), server)

    def state(self, agent, server=None):
        return {key: entry["value"] for key, entry in self.api("GET", f"/v1/agents/{agent}/state", server=server)["values"].items()}

    def leaders(self):
        """The leader of each group by its id, and the roster's under "roster"."""
        groups = self.status()["groups"]
        return {"roster" if group["kind"] == "roster" else group["id"]: group["leader"] for group in groups}

    def host(self, name):
        return next(host for host in self.status()["hosts"] if host["name"] == name)

    def audit(self):
        """Oldest first."""
        return self.admin("GET", "/v1/audit?limit=10000")["entries"][::-1]

    def apart(self, one, *others):
        return self.cut([flow for other in others for flow in ((one, other), (other, one))])


def home_of(name, homes):
    code = 0
    for letter in name:
        code = (31 * code + ord(letter)) & 0xFFFFFFFF
    code -= (code >> 31) << 32
    return homes[((code * 0x9E3779B97F4A7C15 & (1 << 64) - 1) >> 32) % len(homes)]


def on_site(check, sources, hosts=2, prepare=lambda site: None, **layout):
    """Runs check(trial, site) on a running cluster that has those agents."""
    def scenario(trial):
        site = Site(trial.checkout, trial.folder, lambda **_: None, SimpleNamespace(web_port=9, modbus_port=9),
                    dict(dict(servers=3, group=3, district=0, tuning=[]), **layout))
        site.hosts = site.hosts[:hosts]
        try:
            prepare(site)
            site.create()
            site.await_whole(hosts=True)
            site.admin("POST", "/v1/bundles?name=one.jar", trial.jar(sources).read_bytes())
            return check(trial, site)
        except (Stall, RuntimeError) as problem:
            raise Broken(problem)
        finally:
            site.close()
    run(scenario)
