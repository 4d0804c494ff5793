"""Loses the roster's disks in a cluster that has other groups on other servers."""

from log_more import Broken, delete_disk, until

LAYOUT = dict(servers="aaaaa", hosts="aa")


def host_apart(plant):
    """A host whose depot has a member on a server without the roster."""
    members = plant.members()
    host = next((name for name in plant.hosts if set(members[f"depot {plant.host(name)['depot']}"]) != set(members["roster"])), None)
    if not host:
        raise Broken("every depot has the roster's servers")
    return host


def lose_roster(plant):
    """Starts the roster's servers again on empty disks."""
    lost = plant.members()["roster"]
    plant.power_off(*lost)
    for name in lost:
        delete_disk(plant.data(name), keep_marks=True)
    plant.start(*lost)
    if not until(lambda: all(plant.log_of(name).count("listens on") > 1 for name in lost), 90):
        raise Broken("the emptied servers did not start")
