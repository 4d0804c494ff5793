"""How much time this run's cores have had to spare, which tells a hang from a machine that is too slow."""
import collections, os, threading, time


class Cores:
    def __init__(self):
        self.names, self.samples = {f"cpu{core}" for core in os.sched_getaffinity(0)}, collections.deque(maxlen=12)
        self.samples.append(self.ticks())
        threading.Thread(target=self.watch, daemon=True).start()

    def ticks(self):
        """Idle, and in all. A wait for the disk is not idle."""
        with open("/proc/stat") as stat:
            rows = [list(map(int, row[1:9])) for row in map(str.split, stat) if row[0] in self.names]
        return sum(row[3] for row in rows), sum(map(sum, rows))

    def watch(self):
        while True:
            time.sleep(5)
            self.samples.append(self.ticks())

    def idle(self):
        """Their share in the last minute."""
        idle, total = (new - old for new, old in zip(self.ticks(), self.samples[0]))
        return idle / total if total else 1
