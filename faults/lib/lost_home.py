"""A site whose home runs on servers of its own, and loses most of their disks."""

import shutil
import time

from ops_site import Broken, Site, Wrong, tally, until


class HomeSite(Site):
    """Has an agent named keeper. An agent retires on the note "retire"."""

    def __init__(self, trial):
        super().__init__(trial, servers=6, hosts=1, settings="home_servers = 3\nhomes = 1")
        self.init().form()
        source = tally()["plant.Tally"].replace("turn.reply(", 'if (words[0].equals("retire")) turn.retire(); else turn.reply(')
        trial.cli("deploy", trial.jar({"plant.Tally": source}))
        trial.spawn("keeper", "Tally")
        self.homes = sorted(self.home()["members"])
        self.door(next(i for i, name in enumerate(self.servers) if name not in self.homes))

    def home(self):
        nobody = {"leader": "", "waitingFor": ""}
        return next((group for group in self.status()[1].get("groups", []) if group["name"].startswith("home")), nobody)

    def leave_one_behind(self):
        """One server is off, so its disk grows old. The other two are restarted meanwhile."""
        time.sleep(3)
        self.kill(self.homes[0])
        for _ in range(3):
            for name in self.homes[1:]:
                self.kill(name)
                self.start(name)
            if not until(lambda: self.home()["leader"], 60, 1):
                raise Broken("the home has no leader: " + self.trial.cli("status", check=False).stdout)

    def restart_homes(self, wiped):
        """Starts all three, the two current ones on empty disks if so asked. Then the home must wait, and say why."""
        self.kill(*self.homes[1:])
        for name in self.homes[1:] if wiped else []:
            shutil.rmtree(self.data(name))
        self.start(*self.homes)
        if not wiped:
            self.await_healthy()
        elif not until(lambda: f"{self.homes[2]}'s is empty" in self.home()["waitingFor"], 60, 1):
            raise Wrong("the home does not wait for its empty disks: " + self.trial.cli("status", check=False).stdout)

    def salvage_and_back_up(self, wiped):
        """Repairs the site if need be, then takes a backup and restores that."""
        if wiped:
            early = self.trial.cli("backup", self.trial.folder / "backup", check=False, timeout=300)
            if not early.returncode:
                raise Wrong("a backup was taken of a home that has lost commits")
            self.restore_backup("", "--salvage", "--accept-loss")
            self.await_healthy()
        self.backup()
        self.restore_backup()
        self.await_healthy()
        self.trial.lanes.clear()
