"""Four servers. The spare is cut off from the other three, while clients still reach it. Then host-1 joins, in a new district."""

from leads3_rig import CONTROL


def grow(site):
    """Gives the options that make a command ask the spare first."""
    members = {member["server"] for group in site.status()["groups"] for member in group["members"]}
    spare, = set(site.servers) - members
    site.gateways = sorted(members)
    if not CONTROL:
        site.apart(spare, *members)
    site.admin("POST", "/v1/hosts", dict(hosts=[dict(name="host-1", region="r1", machine="sub-1")], newDistrict=True))
    site.wire("host-1")
    token = site.cli("token", "--machine", "sub-1", "--dir", site.dir, must=True)[1].strip()
    site.until(lambda: site.cli("join", token, "--dir", site.folder("host-1"))[0] == 0, 60, "the host to join")
    site.start("host-1")
    site.until(lambda: any(host["name"] == "host-1" and host["state"] == "up" for host in site.status()["hosts"]), 60, "host-1 to be up")
    return "--seeds", f"{site.machine(spare)}:{site.port}"
