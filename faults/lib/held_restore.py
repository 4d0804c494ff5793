"""Holds `hopmail restore` at a step, by a pipe that has no room for what it prints there."""

import fcntl
import os
import struct
import subprocess
import termios
from pathlib import Path

from trial import Broken, until


def held_after(plant, printed):
    """Starts one whose pipe has room only for that text. Gives it, and the pipe, once it has printed as much."""
    out, into = os.pipe()
    room = fcntl.fcntl(into, fcntl.F_SETPIPE_SZ, 4096)
    os.write(into, bytes(room - len(printed.encode())))
    command = subprocess.Popen([plant.checkout / "hopmail", "restore", plant.work / "backup"], stdout=into, stderr=into, cwd=plant.work,
                               env=plant.env("cli", "-Xmx300m -XX:TieredStopAtLevel=1") | {"HOPMAIL_DIR": str(plant.dir)})
    os.close(into)
    if not until(lambda: struct.unpack("i", fcntl.ioctl(out, termios.FIONREAD, bytes(4)))[0] == room, 120):
        command.kill()
        raise Broken(f"the restore printed something else: {os.read(out, room).lstrip(bytes(1))}")
    return command, out


def waits_for_pipe(command):
    try:
        return any("pipe_w" in thread.read_text() for thread in Path(f"/proc/{command.pid}/task").glob("*/wchan"))
    except OSError:
        return False


def held_at_announcement(plant, printed, servers):
    """The same for one that has those servers' promises, given what an earlier restore printed."""
    command, out = held_after(plant, printed[:printed.index("Announcing")])
    until(lambda: all(any(plant.data(name).glob("promised-*")) for name in servers), 20)
    # Not every kernel says where a thread waits, and the promises last 30 s.
    until(lambda: waits_for_pipe(command), 10)
    return command, out


def second_restore_held(plant):
    """Restores once, lets the agent `crew` count on to 3, and holds another restore at its announcement."""
    printed = plant.must("restore", plant.work / "backup")
    plant.await_whole(hosts=True)
    plant.lanes.clear()
    plant.count_to("crew", 2, 3)
    return held_at_announcement(plant, printed, plant.servers)
