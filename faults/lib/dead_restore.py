"""A restore that dies at its announcement, and a server that later meets the only one to have heard it."""

import os
import shutil
import time

from held_restore import held_at_announcement
from log_more import CONTROL, Broken, say, until


def held_with_fast_clock(plant, printed):
    checkout, wrapper = plant.checkout, plant.work / "fast" / "hopmail"
    wrapper.parent.mkdir()
    wrapper.write_text(f"""#!/bin/sh
export LD_PRELOAD="$(faketime -f +0 printenv LD_PRELOAD)" FAKETIME=+10m FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0
exec '{checkout}/hopmail' "$@"
""")
    wrapper.chmod(0o755)
    plant.checkout = wrapper.parent
    try:
        return held_at_announcement(plant, printed, plant.servers)
    finally:
        plant.checkout = checkout


def dead_restore_stays_dead(plant, take_back, after_first_restore=lambda name: None):
    """take_back(name) puts the last server, which is off, on a disk that knows nothing of the last restore."""
    if not shutil.which("faketime"):
        raise Broken("it needs faketime")
    plant.spawn("crew")
    plant.count_to("crew", 1, 1)
    plant.must("backup", plant.work / "backup")
    printed = plant.must("restore", plant.work / "backup")
    plant.await_whole(hosts=True)
    after_first_restore(plant.servers[-1])
    command, out = held_with_fast_clock(plant, printed)
    lost, *rest = plant.servers
    try:
        plant.power_off(*rest)
        plant.disk(lost, sync_millis=5000)
        os.read(out, 4096)
        if not until(lambda: any(plant.data(lost).glob("begun-*")), 20, 0.01):
            raise Broken("no server noted the announcement")
        plant.power_off(lost)
    finally:
        command.kill()
    plant.disk(lost)
    plant.wipe(*rest)
    listening = {name: plant.log_of(name).count("listens on") for name in rest}
    plant.start(*rest)
    plant.gateways = rest
    if not until(lambda: all(plant.log_of(name).count("listens on") > count for name, count in listening.items()), 60):
        raise Broken("the others did not start")
    time.sleep(3)
    plant.must("restore", plant.work / "backup")
    plant.must("credentials", "admit", "--all")
    plant.lanes.clear()
    plant.count_to("crew", 2, 5)
    if not until(lambda: plant.counted("crew") == (5, 5), 60):
        raise Broken("the mail was not handled")

    *sound, late = rest
    switches = lambda name: plant.log_of(name).count("now holds era")
    before = {name: switches(name) for name in plant.servers}
    plant.power_off(late)
    if not CONTROL:
        take_back(late)
        for file in plant.folder(late).rglob("revoked-servers"):  # The folder that `init` made has none.
            file.unlink()
    plant.gateways = sound
    heal = plant.apart(late, *sound)
    plant.start(lost, late)
    until(lambda: switches(late) > before[late], 25)
    time.sleep(3)
    heal(drop=True)
    until(lambda: any(switches(name) > before[name] for name in sound), 20)
    time.sleep(5)
    after = plant.counted("crew", 30)
    say(plant.hopmail("status")[1])
    switched = [name for name in sound if switches(name) > before[name]]
    return after == (5, 5), (f"five messages were acknowledged and handled. These sound servers then set their data aside: {switched}. "
                             f"A read of the agent gives {after or plant.last_answer or 'no answer'}")
