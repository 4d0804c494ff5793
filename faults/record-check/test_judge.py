"""Tests the judge on small made-up records. No cluster runs.

Each case makes a record that breaks one promise beside an event that only seems to excuse it. Given `True`, it makes the same record
with a real excuse, which must pass.
"""
import unittest
import judge, judge_streams
from judge import MILLI

CASES = []


def breaks(promise, words):
    return lambda case: CASES.append((case, promise, words))


def agent(name, *turns):
    """Turns are a second apart, unless they say when."""
    inc, host, at, events = 1, "host-0", 0, []
    for n, turn in enumerate([dict(kind="arrive", info="CREATED"), *turns], 1):
        inc, host, at = inc + ("host" in turn), turn.get("host", host), turn.get("at", at + 1000)
        events.append({**dict(t="entry", agent=name, seen=(at + 5) * MILLI, n=n, nonce=str(n), prev=str(n - 1) if n > 1 else "", inc=inc, host=host, ver=1,
                              at=at, wall=at, kind="msg", id=f"{name}-{n}", src="@java", info="", torn=False, outs=[]), **turn})
        if events[-1]["kind"] == "msg" and "id" not in turn:
            events += [dict(t="jcall", id=f"{name}-{n}", agent=name, sender="java", instance="java", seq=n),
                       dict(t="jreceipt", id=f"{name}-{n}", status="SAVED", t1=at * MILLI)]
    return events + [dict(t="create", agent=name, id=None, host="host-0", status=201, t0=0, t1=1)]


def span(at, millis=10):
    return dict(t0=at * MILLI, t1=(at + millis) * MILLI)


def order(name, verb, at, body=None, status=204, audit=None, detail="1"):
    return [dict(t="order", agent=name, verb=verb, body=body, status=status, code=None, detail=None, **span(at)),
            dict(t="audit", action=audit or verb, subject=name, detail=detail)]


def resolve(name, effect, at):
    return order(name, "resolve", at, dict(effect=effect, acted=False), audit="resolve-not-acted", detail=effect)


def fx(key, connector):
    return dict(outs=[["fx", key, key, connector, "d0", 0, ""]])


def end(key, status, info=""):
    return dict(kind="outcome", id=key, src=status, info=info)


def call(key, at, **facts):
    return [{**dict(t="device", tag=key, id=key, key=key, device="d0", connector="ids", site="", host="host-0", inc=1, acted=False, status=422,
                    prompt=True, t1=at * MILLI), **facts}]


def hop(host):
    return dict(outs=[["hop", "", host]])


def arrive(source, host, cause="HOPPED"):
    return dict(kind="arrive", id="", info=cause, src=source, host=host)


def letter(mid):
    return dict(outs=[["send", mid, "a-0", 1]])


def opening(name, at=0, number=1):
    return [dict(t="open", sender="w", agent=name, lane=f"L{number}", next=number, status=201, **span(at))]


def send(name, at, mid, number=1, outcome="saved", code=None, kind="send"):
    return [dict(t=kind, sender="w", agent=name, lane="L1", number=number, id=mid, outcome=outcome, code=code, trace=None, poison=False, **span(at))]


@breaks(judge.RECALLS, "wrongly returned")
def mail_after_a_recall(excused):
    """One recall ended before the letter was sent, and the other began after it had come back."""
    mid = "rc-0#2#2#0"
    return (agent("rc-0", dict(letter(mid), at=12_000), dict(kind="back", id=mid + ".0", src="a-0", info="an operator recalled it"))
            + order("rc-0", "recall", 2000, dict(discard=False)) + order("rc-0", "recall", 12_500 if excused else 600_000, dict(discard=False)))


def discard(excused):
    return order("rc-1", "recall", 2500 if excused else 600_000, dict(discard=True), audit="discard")


@breaks(judge.RECALLS, "applied 0 times")
def mail_lost_long_before_a_discard(excused):
    first, second = "rc-1#2#2#0", "rc-1#3#3#0"
    return agent("rc-1", letter(first), letter(second)) + agent("a-0", dict(at=4000, id=second + ".0", src="rc-1")) + discard(excused)


@breaks(judge.RECALLS, "applied 0 times")
def last_letter_lost_long_before_a_discard(excused):
    empty = dict(t="look", how="inspect", agent="rc-1", inc=1, host="host-0", n=2, outbox=0, **span(4000))
    return agent("rc-1", letter("rc-1#2#2#0")) + [empty] + discard(excused)


@breaks(judge.PURGES, "waited at no purge")
def late_purge(excused):
    """A purge timed out, a later order was answered, and mail that was sent after that is lost."""
    return (agent("pg-0") + order("pg-0", "pause", 1500) + order("pg-0", "purge", 2000) + order("pg-0", "purge", 3000, status=504)
            + order("pg-0", "pause", 54_000 if excused else 10_000) + opening("pg-0") + send("pg-0", 53_000, "lost"))


@breaks(judge.FOLLOWS, "had not reached by choice")
def rescue_after_a_failed_hop(excused):
    """The notice is an earlier hop's only if mail behind it was saved before the last request."""
    turns = agent("a", hop("host-1"), hop("host-2"), arrive("host-0", "host-2"), hop("host-1"), fx("k", "lplain"), arrive("host-2", "host-1", "RECOVERED"),
                  dict(kind="hopfail", id="", src="host-1", info="it is down"), dict(id="queued", src="@w"), end("k", "CONFIRMED"))
    return (turns + opening("a") + send("a", 4500 if excused else 5500, "queued")
            + call("k", 7500, connector="lplain", site="host-1", host="host-1", inc=3, acted=True, status=200))


def left_behind(*before, after=()):
    """A hop leaves a command behind, the hop back fails, and the command is refused."""
    return agent("crew-0", fx("old", "lids"), end("old", "UNKNOWN"), *before, dict(fx("new", "lids"), at=600_000), hop("host-1"), arrive("host-0", "host-1"),
                 hop("host-0"), dict(kind="hopfail", id="", src="host-0"), *after,
                 end("new", "REFUSED", "it is bound to host-0, but the hop failed, and its agent is on host-1"))


@breaks(judge.CAUSES, "the hop failed")
def refusal_behind_a_settled_unknown(excused):
    settled = end("old", "REFUSED")
    return left_behind(after=[settled]) + resolve("crew-0", "old", 604_500) if excused else left_behind(settled) + resolve("crew-0", "old", 3500)


@breaks(judge.CAUSES, "the hop failed")
def refusal_behind_an_unknown_at_another_host(excused):
    events = left_behind(after=[end("old", "REFUSED")]) + resolve("crew-0", "old", 604_500)
    next(e for e in events if e.get("n") == 2)["outs"][0][6] = "host-0" if excused else "host-2"
    return events


def unknown_refusal(*turns, **facts):
    """The device refuses the only call that it sees, 2 s after the turn. The leader of host-0's depot is server-0."""
    return (agent("a-0", *turns, dict(end("k", "UNKNOWN", "a retry was refused"), at=5000), end("k", "REFUSED")) + call("k", 4000, **facts) + resolve("a-0", "k", 5500)
            + [dict(t="look", how="locate", agent="a-0", inc=1, host="host-0", depot=1, **span(0)), dict(t="elected", depot=1, server="server-0", wall=0),
               dict(t="fault", name="deploy", t1=0)])


@breaks(judge.EFFECTS, "a retry was refused")
def unknown_after_a_plain_hop(excused):
    return unknown_refusal(dict(outs=fx("k", "ids")["outs"] + hop("host-1")["outs"]), arrive("host-0", "host-1", "RECOVERED" if excused else "HOPPED"),
                           inc=2, host="host-1")


@breaks(judge.EFFECTS, "a retry was refused")
def unknown_during_another_servers_fault(excused):
    name = "server-0" if excused else "server-1"
    return unknown_refusal(fx("k", "ids")) + [dict(t="proc", what=what, name=name, t1=at * MILLI) for what, at in (("SIGSTOP", 2000), ("SIGCONT", 3500))]


@breaks(judge.EFFECTS, "a retry was refused")
def unknown_while_another_host_is_cut_off(excused):
    return unknown_refusal(fx("k", "ids")) + [dict(t="cut", flows=[["host-0" if excused else "host-1", "server-0"]], **span(2000, 1500))]


@breaks(judge.EFFECTS, "a retry was refused")
def unknown_after_another_commands_timeout(excused):
    return unknown_refusal(fx("k", "ids")) + [dict(t="timeout", key="k" if excused else "other")]


@breaks(judge.EFFECTS, "a retry was refused")
def unknown_long_before_an_election(excused):
    """The log of a server whose clock is two hours ahead shows its election that much later."""
    return unknown_refusal(fx("k", "ids")) + [dict(t="elected", depot=1, server="server-1", wall=7_203_000),
                                              dict(t="skew", begin=1000, end=4000, offsets={"server-1" if excused else "server-2": 7200})]


@breaks(judge.EFFECTS, "a retry was refused")
def unknown_at_an_election_in_a_depot_that_its_host_had_left(excused):
    left = dict(t="look", how="locate", agent="a-0", inc=1, host="host-0", depot=2, **span(3500 if excused else 1500))
    return unknown_refusal(fx("k", "ids")) + [left, dict(t="elected", depot=1, server="server-1", wall=3000)]


def expires_early(why, at):
    """It has a minute."""
    return agent("a-0", dict(outs=[["fx", "k", "k", "ids", "d0", 62_000, ""]]), dict(kind="outcome", id="k", src="EXPIRED", info=why, at=at))


def expires_while_clocks_jump(seconds, excused):
    """Its only excuse is that the minute has truly passed."""
    events = expires_early("its deadline passed", 62_000 if excused else 3000)
    return events + [dict(t="skew", begin=2100, end=2900, offsets={"server-0": 7200, "server-1": seconds, "server-2": -7200})]


@breaks(judge.DEADLINE, "EXPIRED")
def expires_while_most_clocks_are_wrong_by_too_little(excused):
    return expires_while_clocks_jump(25, excused)


@breaks(judge.AHEAD, "59000 ms early")
def expires_when_most_clocks_show_its_deadline(excused):
    return expires_while_clocks_jump(130, excused)


def loses_its_age(*restarts, how="SIGKILL"):
    """The servers start again at those times."""
    return expires_early("its deadline may have passed: its depot has restarted", 40_000) + [
        dict(t="proc", what=what, name=f"server-{i}", t1=(at - before) * MILLI) for i, at in enumerate(restarts) for what, before in ((how, 100), ("start", 0))]


@breaks(judge.DEADLINE, "EXPIRED")
def loses_its_age_while_a_server_runs_on(excused):
    return loses_its_age(*[2500] * (3 if excused else 2))


@breaks(judge.DEADLINE, "EXPIRED")
def loses_its_age_while_only_a_host_is_cut_off(excused):
    return loses_its_age(2500, 2500) + [dict(t="proc", what="start", name="server-2", t1=-10**12),
                                        dict(t="cut", flows=[["server-0" if excused else "host-0", "server-2"]], **span(2000, 3000))]


@breaks(judge.DEADLINE, "EXPIRED")
def loses_its_age_in_a_rolling_restart(excused):
    return loses_its_age(2500, 4500, 6500, how="SIGKILL" if excused else "exit")


@breaks(judge.DEADLINE, "EXPIRED")
def loses_its_age_to_restarts_far_apart(excused):
    return loses_its_age(2500, 3500, 4500) if excused else loses_its_age(2500, 17_000, 32_000)


@breaks(judge.FIRST, "came before the first message")
def creation_is_passed_after_its_creators_mail_was_discarded(excused):
    early, first = "rc-1#2#2#0", "rc-1#3#3#0"
    creator = agent("rc-1", dict(outs=[["send", early, "a-0", 1]]), dict(outs=[["create", first, "a-0", 1, "host-0"]]))
    born = agent("a-0", dict(at=5000), dict(id=first + ".0", src="rc-1"))[:-1]
    return creator + born + order("rc-1", "recall", 3500 if excused else 2500, dict(discard=True), audit="discard")


@breaks(judge.ONCE, "applied 2 times")
def double_that_only_an_opening_acknowledged(excused):
    return agent("a-0", *[dict(id="m", src="@w")] * (1 if excused else 2)) + opening("a-0") + send("a-0", 500, "m", outcome="unknown") + opening("a-0", 9000, 2)


@breaks(judge.LATE, "obeyed after a later one")
def late_order_is_obeyed(excused):
    return [dict(t="late_order", status=412 if excused else 204)]


@breaks(judge.CUTS, "a backup failed")
def backup_fails_with_only_hosts_down(excused):
    return [dict(t="backup", cut=None, rc=1, **span(1000)), dict(t="fault", name="kill_all" if excused else "host_kill", t1=0)]


@breaks(judge.NO_ALARM, "a false alarm")
def device_is_locked_with_no_restore(excused):
    return [dict(t="alerts", alerts=[dict(kind="device-locked")], restored=excused)]


def restore(began, kept, *turns, **more):
    """The backup began then, and its cut has the turns that are kept. Others follow the restore."""
    old = [e for e in kept if e["t"] == "entry"]
    new = [e for e in agent("a-0", *[{}] * (len(old) - 1), *turns) if e["t"] == "entry"][len(old):]
    for e, last in zip(new, old[-1:] + new):
        e.update(nonce=f"new{e['n']}", prev=last["nonce"])
    after = [dict(t="restore", cut=1), dict(t="rested"), *old, *new, *(dict(event, t=kind) for kind, event in more.items())]
    return [dict(t="backup", cut=1, rc=0, **span(began))] + [dict(e, restored=True) for e in after]


@breaks(judge.RESTORED, "the restore lost m")
def cut_lacks_acknowledged_mail(excused):
    before = agent("a-0", dict(at=9000, id="m", src="@w"))
    return before + opening("a-0") + send("a-0", 3100 if excused else 2900, "m") + restore(3000, before[:1])


@breaks(judge.RESTORED, "lacks a turn")
def cut_lacks_a_turn_that_was_read(excused):
    before = agent("a-0", hop("host-1"))
    return before + restore(1900 if excused else 2100, before[:1])


@breaks(judge.RESTORED, "handled twice")
def mail_in_the_cut_is_handled_again(excused):
    before = agent("a-0", dict(id="m", src="@w"))
    return before + opening("a-0") + send("a-0", 500, "m") + restore(1500, before[:1 if excused else 2], dict(id="m", src="@w"))


def commands(mark, *ends):
    return [dict(outs=[["fx", mark, mark, "lplain", "d0", 0, "host-0"]]), *(end(mark, status) for status in ends)]


def operated(mark, device="d0"):
    return call(mark, 2100, connector="lplain", site="host-0", device=device, acted=True, status=200)


@breaks(judge.LOCKS, "commanded again")
def lost_command_is_repeated_under_a_new_id(excused):
    lost, again = "a-0#2#2#0", "a-0#2#new2#0"
    before = agent("a-0", *commands(lost, "CONFIRMED"))
    return before + operated(lost) + restore(1500, before[:1], *commands(again, "CONFIRMED"), device=operated(again, "d1" if excused else "d0")[0])


@breaks(judge.LOCKS, "acted 1 times")
def command_that_acted_after_the_cut_is_called_refused(excused):
    mark = "a-0#2#2#0"
    before = agent("a-0", *commands(mark, "CONFIRMED"))
    return before + operated(mark) + restore(1500, before[:2], end(mark, "UNKNOWN" if excused else "REFUSED"))


@breaks(judge.AUDIT, "resolve-acted")
def audit_says_the_opposite(excused):
    return (agent("a-0", fx("k", "plain"), end("k", "UNKNOWN"), end("k", "CONFIRMED")) + call("k", 2100, connector="plain", acted=True, status=200)
            + order("a-0", "resolve", 3500, dict(effect="k", acted=True), audit="resolve-acted" if excused else "resolve-host-is-off", detail="k"))


@breaks(judge.AUDIT, "discard")
def discard_is_audited_as_a_recall(excused):
    return agent("rc-1") + order("rc-1", "recall", 2000, dict(discard=True), audit="discard" if excused else "recall")


def saved(count):
    numbers = range(1, count + 1)
    return (agent("a-0", *(dict(id=f"m{n}", src="@w") for n in numbers)) + opening("a-0")
            + [e for n in numbers for e in send("a-0", 500 + n * 1000, f"m{n}", n)])


@breaks(judge.RECEIPT, "too-old")
def repeat_is_forgotten(excused):
    return saved(257 if excused else 256) + send("a-0", 300_000, "m1", 1, "unknown", "too-old")


@breaks(judge.RECEIPT, "too-old")
def repeat_is_forgotten_at_an_opening(excused):
    return (saved(1) + order("a-0", "close-lanes", 2500, dict(sender="w" if excused else "other")) + opening("a-0", 3000, 2)
            + send("a-0", 4000, "m1", 1, "unknown", "too-old", "again"))


@breaks(judge.RECEIPT, "too-old")
def newest_reply_is_forgotten(excused):
    return saved(257) + [dict(t="told_too_old", sender="w", agent="a-0", number=1 if excused else 257, code="too-old", **span(300_000))]


@breaks(judge.SKIPS, "not refused")
def refused_skip_acts(excused):
    return (agent("p-0") + opening("p-0") + send("p-0", 1500, "m") + [dict(t="failure", agent="p-0", failure="f", id="m")]
            + order("p-0", "skip", 2000, dict(id="f"), status=504 if excused else 409, detail="f: m"))


def replayed(*ids):
    """A source's records, each acknowledged once and then replayed, and an agent that applied these."""
    rows = [dict(t="source_row", source="log", creates=False, agent="a-0", position=i, id=f"log-{i}") for i in (1, 2)]
    posts = [dict(t="source_post", said=[[row["id"], word] for row in rows], **span(1)) for word in ("saved", "duplicate")]
    return rows + posts + agent("a-0", *(dict(id=mid, src="@log") for mid in ids))


@breaks(judge_streams.SOURCES, "applied 2 times")
def replay_takes_effect(excused):
    return replayed("log-1", "log-2", *["log-2"] * (not excused))


@breaks(judge_streams.SOURCES, "after position 2")
def record_overtakes(excused):
    return replayed(*sorted(["log-1", "log-2"], reverse=not excused))


@breaks(judge_streams.FEEDS, "told of 0 lost records, and lacks 1")
def gap_that_a_crash_lost(excused):
    """The reader crashed before it stored the break, and was not told again."""
    page = dict(t="page", reader="emits", feed="emits", prefix="", stored=True, rows=[], ranges=[], count=0, code=None)
    row = dict(partition=0, offset=1, agent="a-0", sequence=2, topic="turns", details={}, id="8#8")
    return agent("a-0", *[{}] * 7) + [dict(page, stored=excused, code="gap", count=1, ranges=[{"partition": 0, "from": 0, "until": 1}]), dict(page, rows=[row])]


@breaks(judge_streams.BROADCASTS, "missed {'a-0'}")
def broadcast_misses_a_match(excused):
    """The agent dropped its tag during the call, or just after it."""
    call = dict(t="broadcast", id="all-0", team="red", status=200, answer={}, **span(2500, 600 if excused else 400))
    return [call] + agent("a-0", dict(outs=[["tag", "", "red"]]), dict(outs=[["tag", "", ""]]))


def verdict(events):
    return judge.Judge([dict(t="clock", t1=0, wall=0, layout=dict(group=3)), dict(t="rested"), dict(t="deploy", version=1, fine=True, t0=0, t1=1), *events])


class JudgeTest(unittest.TestCase):
    def test_fails_each_broken_record(self):
        for case, promise, words in CASES:
            with self.subTest(case.__name__):
                self.assertIn(words, " ".join(verdict(case(False)).broken[promise]))

    def test_passes_each_excused_record(self):
        for case, _, _ in CASES:
            with self.subTest(case.__name__):
                self.assertEqual({}, {promise: whys for promise, whys in verdict(case(True)).broken.items() if whys})


if __name__ == "__main__":
    unittest.main()
