"""The episodes of the two-site layout."""
import signal
from cluster import now

# The others of the deck need a third region, or groups that go on with two members.
SITE_EPISODES = "site_dies site_burns site_freezes site_cut_off kill_leader isolate mid_hop kill_all".split()


class SiteEpisodes:
    def site_dies(self):
        self.lose_site(lambda lost: self.c.kill(*lost))

    def site_burns(self):
        def burn(lost):
            self.c.kill(*lost)
            [self.wipe(name) for name in lost]

        self.lose_site(burn)

    def site_freezes(self):
        def freeze(lost):
            [self.c.poke(name, signal.SIGSTOP) for name in lost]
            return lambda: [self.c.poke(name, signal.SIGCONT) for name in lost]

        self.lose_site(freeze)

    def site_cut_off(self):
        """The operator takes the site for dead, though its servers run, and hosts and clients reach both sites."""
        self.lose_site(lambda lost: self.c.cut(self.both(lost, self.others(*lost) + ["cli"])))

    def lose_site(self, strike):
        """`strike` may give what undoes it. The surviving site must serve every agent before the other returns."""
        c, survivor = self.c, self.rng.choice(["r0", "r1"])
        lost = [name for name in c.servers if c.region[name] != survivor]
        fail_over = lambda: self.cuts.cli("failover", "--to", survivor, "--other-is-off")[0] == 0
        self.record(t="needless_failover", done=fail_over(), t1=now())
        undo = strike(lost)
        struck = now()
        self.nap(2, 4)
        self.record(t="site_lost", lost=lost, t0=struck, t1=now())
        c.until(fail_over, 120, f"a failover to {survivor}")
        self.nap(3, 5)  # HTTP clients still call both sites.
        c.gateways = self.others(*lost)
        self.await_answers(now(), f"a failover to {survivor}")
        undo and undo()
        [c.start(name) for name in lost]
        c.gateways = list(c.servers)
        self.nap(2, 5)
        c.until(lambda: self.cuts.cli("rejoin")[0] == 0, 240, "the lost site to rejoin")
