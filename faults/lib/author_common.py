"""Shared by the scripts about agents' own code."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent))
from trial import Broken, quoted, run, until  # noqa: E402,F401

CONTROL = "--control" in sys.argv[2:]


def deployed(trial, sources, hosts=2):
    trial.up(hosts=hosts)
    trial.cli("deploy", trial.jar(sources))


def paused(trial, agent):
    """Why the agent is paused, or an empty string."""
    info = trial.inspect(agent)
    return info["problem"] if info["phase"] == "paused" else ""
