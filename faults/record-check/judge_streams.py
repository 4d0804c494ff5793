"""The judge's lines for sources, feeds, broadcasts and rejections, and their plants."""
from collections import Counter, defaultdict

SOURCES, REPLAYS, FEEDS, HISTORY, REWOUND, BROADCASTS, FINDS, REJECTS = LINES = [
    "Sources: a record takes effect once, in its source's order",
    "Sources: receipts are true, and a restore is told",
    "Feeds: each record once and in order, or a gap is told",
    "Feeds: each command, creation and retirement has its record",
    "Feeds: a reader is told what a restore took back",
    "Broadcasts reach each match once",
    "A search by tag has each match, and no other",
    "Rejections are told and recorded; a hook alone does nothing"]
SECOND, NEVER, ACKS = 10**9, float("inf"), ("saved", "duplicate")
EMITS_EVERY = 4  # As in Probe


def slots(ranges):
    return {(each["partition"], offset) for each in ranges for offset in range(each["from"], each["until"])}


def slot(row):
    return row["partition"], row["offset"]


def reason(turn):
    return next((out[1] for out in turn["outs"] if out[0] == "reject"), None)


def gist(feed, row):
    """What a record says, in the terms of `owed`. None for one that no log shows."""
    topic, details = row["topic"], row["details"]
    if feed == "agents":
        return None if topic == "returned" else ("life", topic)
    if feed == "rejects":
        return feed, (row["id"], details["sender"], details["reason"])
    if topic == "recorded":
        return topic, (details["id"], details["connector"], row["device"], f"rtu:{row['id']}" if details["connector"].endswith("rtu") else row["id"])
    return ("outcome of " + details["id"], (topic, details["status"].upper())) if feed == "commands" else (feed, row["id"])


def owed(feed, agent, history):
    """The records that an agent's log calls for, once all is at rest. Each is a series and an item. A series has a set order."""
    if feed == "agents":
        return [("life", "created")] + [("life", "retired")] * (agent[:2] == "m-")
    if feed == "emits":
        return [(feed, f"{e['n']}#{e['nonce']}") for e in history if e["n"] % EMITS_EVERY == 0]
    if feed == "rejects":
        return [(feed, (e["id"], e["src"], reason(e))) for e in history if reason(e)]
    records, heard = [("recorded", (out[2], out[3], out[4], out[1])) for e in history for out in e["outs"] if out[0] == "fx"], set()
    for e in (e for e in history if e["kind"] == "outcome"):
        records.append(("outcome of " + e["id"], ("resolved" if e["id"] in heard else "ended", e["src"])))
        heard.add(e["id"])
    return records


class StreamChecks:
    """Steps of the judge. `sources` and `broadcasts` come before `mail`, which judges their messages as it does any."""

    def sources(self):
        self.rows = {e["id"]: e for e in self.of["source_row"]}
        for mid, row in self.rows.items():
            self.offered[mid] = (row["agent"], "@" + row["source"], row["source"], row["position"])
        for e in self.of["source_post"]:
            for mid in (mid for mid, word in e["said"] if word in ACKS):
                self.acked[mid] = min(e["t1"], self.acked.get(mid, NEVER))
        self.sources_in(self, self.of["source_post"])
        self.never_taken(self, self.of["source_reuse"], "a new record under a used position")

    def sources_in(self, era, posts):
        said = defaultdict(Counter)
        for e in posts:
            for mid, word in e["said"]:
                said[mid][word] += 1
                self.counts["source answers " + word] += 1
                if word in ("number-reused", "invalid", "went-back", "too-old", "retired"):
                    since = self.doomed.get(self.rows[mid]["agent"], NEVER) + {"retired": 0, "too-old": 30 * SECOND}.get(word, NEVER)
                    self.need(REPLAYS, e["t1"] > since, lambda: f"the sound record {self.rows[mid]} was answered {word} at {e['t1']} by {e['via']}")
        for mid, words in said.items():
            done, acked = era.applied.get(mid, []), words["saved"] + words["duplicate"]
            story = lambda: f"{self.rows[mid]} was answered {dict(words)}, and applied {len(done)} times: {done}"
            self.need(SOURCES, len(done) == 1 or not done and not (acked and self.rested), story)
            self.need(REPLAYS, words["saved"] <= 1 and not (words["retired"] and done), story)
            self.counts["source records acknowledged"] += bool(acked) and era is self
        for history in era.history.values():
            last = {}
            for row in (self.rows[e["id"]] for e in history if e["kind"] == "msg" and e["id"] in self.rows):
                self.need(SOURCES, last.get(row["source"], -1) < row["position"], lambda: f"{row} was applied after position {last[row['source']]}")
                last[row["source"]] = row["position"]

    def never_taken(self, era, posts, what):
        for e in posts:
            for mid, word in e["said"]:
                self.need(REPLAYS, word not in ACKS and not era.applied.get(mid), lambda: f"{what} was acknowledged or applied: {e}")
                self.counts[f"{what}: {word}"] += 1

    def born_of_source(self, history):
        """Whether a source that creates had a record for it, and nobody else's creation won. Its host is then Hopmail's choice."""
        agent = history[0]["agent"]
        return (any(row["creates"] and row["agent"] == agent for row in self.rows.values())
                and agent not in self.created_at and not any(e["id"] in self.firsts for e in history))

    def feeds(self):
        self.feeds_in(self, self.of["page"], None)
        for e in (e for e in self.of["page"] if e["code"] == "went-back"):
            self.need(REWOUND, False, lambda: f"a reader was told of a restore, with none made: {e}")
        seen = {}
        for e in self.of["page"]:  # Also those that a crash lost
            for row in e["rows"]:
                self.need(FEEDS, seen.setdefault((e["feed"], slot(row)), row) == row, lambda: f"one offset had two records: {row} and {seen[e['feed'], slot(row)]}")
        recorded = {gist(feed, row)[1][3] for (feed, _), row in seen.items() if (feed, row["topic"]) == ("commands", "recorded")}
        for e in self.of["device"] if self.rested and seen else ():
            self.need(HISTORY, e["tag"] in recorded, lambda: f"a device was commanded, and no record says so: {e}")

    def feeds_in(self, era, pages, line):
        readers = defaultdict(list)
        for e in (e for e in pages if e["stored"]):
            readers[e["reader"], e["feed"], e["prefix"]].append(e)
        for (reader, feed, prefix), stored in readers.items():
            promise = line or dict(emits=FEEDS, rejects=REJECTS).get(feed, HISTORY)
            rows, gaps = self.table(promise, stored)
            self.need(promise, not gaps or feed == "emits", lambda: f"{reader} was told of a gap in a feed that is far from full")
            self.need(promise, not line or any(e["code"] == "went-back" for e in stored), lambda: f"{reader} was never told of the restore")
            self.counts[f"records read by {reader}"], self.counts[f"records in gaps of {reader}"] = len(rows), len(gaps)
            if self.rested:
                missing = self.compare(promise, reader, feed, rows, {agent: history for agent, history in era.history.items() if agent.startswith(prefix)})
                self.need(promise, len(missing) <= len(gaps) if prefix else len(missing) == len(gaps),
                          lambda: f"{reader} was told of {len(gaps)} lost records, and lacks {len(missing)}, such as {missing[:3]}")

    def table(self, promise, pages):
        """The rows that a reader holds in the end and has not marked, in the order read, and the places that it was told it had missed."""
        rows, gaps = {}, set()
        for e in pages:
            named = slots(e["ranges"])
            self.need(promise, len(named) == e["count"], lambda: f"a break's count is not that of its ranges: {e}")
            if e["code"] == "went-back":
                self.counts["rows that a restore took back"] += len(named & rows.keys())
                rows, gaps = {place: row for place, row in rows.items() if place not in named}, gaps - named
            elif named:
                self.need(promise, not named & gaps and not named & rows.keys(), lambda: f"a gap names records that were read or missed before: {e}")
                gaps |= named
            for row in e["rows"]:
                self.need(promise, slot(row) not in rows and slot(row) not in gaps, lambda: f"{e['reader']} got an offset twice: {row}")
                rows[slot(row)] = row
        last = {}
        for row in rows.values():
            before = last.get(row["agent"])
            self.need(promise, not before or before["sequence"] < row["sequence"] and before["partition"] == row["partition"], lambda: f"{row} came after {before}")
            last[row["agent"]] = row
        return list(rows.values()), gaps

    def compare(self, promise, reader, feed, rows, histories):
        """Each row must be owed, and later in its series than the last. Gives what is owed and was not read."""
        places = {(agent, record): i for agent, history in histories.items() for i, record in enumerate(owed(feed, agent, history))}
        last = {}
        for row in rows:
            agent, record = row["agent"], gist(feed, row)
            if record and (agent in histories or feed != "agents"):  # An agent may retire before its first turn, and a courier has no log.
                place = places.pop((agent, record), -1)
                self.need(promise, place > last.get((agent, record[0]), -1), lambda: f"{reader} got a record twice, out of order, or of no committed turn: {row}")
                last[agent, record[0]] = place
        return list(places)

    def rejections(self):
        """A rejecting turn is logged as any other, so `mail` holds it to once and in order, and sees what a failed run left."""
        for e in (e for history in self.history.values() for e in history if any(out[0] == "shrug" for out in e["outs"])):
            self.need(REJECTS, False, lambda: f"a hook that did not reject was committed: {e}")
        for e in self.of["told_rejected"] if self.rested else ():
            self.need(REJECTS, any(reason(turn) and reason(turn) in e["detail"] for turn in self.applied.get(e["id"], [])), lambda: f"a sender was wrongly told rejected: {e}")
        for e in self.of["reply"]:
            self.need(REJECTS, not any(map(reason, self.applied.get(e["id"], []))), lambda: f"a sender got a reply in place of a rejection: {e}")
        self.counts["senders told rejected"] = len(self.of["told_rejected"])

    def teams(self):
        """Each stretch in which an agent had a tag: from when it may have, surely had, until when it surely had, and may have."""
        stretches = defaultdict(list)
        for agent, history in self.history.items():
            changes = []
            for e, team in ((e, out[2]) for e in history for out in e["outs"] if out[0] == "tag"):
                changes += [(team, self.ran(e) - 10**6, e["seen"])] * (not changes or changes[-1][0] != team)
            for (team, ran, seen), (_, next_ran, next_seen) in zip(changes, changes[1:] + [("", NEVER, NEVER)]):
                stretches[team].append((agent, ran, seen, next_ran, next_seen))
        return stretches

    def matches(self, team, begin, end):
        """Those that surely matched throughout, and those that may have at some time."""
        return ({agent for agent, _, since, until, _ in self.stretches[team] if since < begin and end < until},
                {agent for agent, since, _, _, until in self.stretches[team] if since < end and begin < until})

    def broadcasts(self):
        self.stretches, self.calls = self.teams(), defaultdict(list)
        for e in self.of["broadcast"]:
            self.calls[e["id"]].append(e)
        self.broadcasts_in(self, self.of, NEVER)
        for e in self.of["broadcast_reuse"]:
            self.need(BROADCASTS, e["status"] != 200, lambda: f"one id was taken for two messages: {e}")
        for e in self.of["found"] if self.rested else ():
            must, may = self.matches(e["team"], e["t0"], e["t1"])
            must = {agent for agent in must if self.doomed.get(agent, NEVER) > e["t1"]}
            self.need(FINDS, must <= set(e["names"]) <= may and e["names"] == sorted(set(e["names"])),
                      lambda: f"a search lacks {must - set(e['names'])}, or wrongly has {set(e['names']) - may}: {e}")

    def broadcasts_in(self, era, events, cut):
        """Probe logs a broadcast's message as ID/AGENT. Only a call that was answered before the cut binds."""
        reached = defaultdict(list)
        for mid, turns in era.applied.items():
            if (name := mid.partition("/")[0]) in self.calls:
                reached[name] += turns
                self.offered[mid] = (mid.partition("/")[2], None, name, 0)
        for name, calls in self.calls.items():
            got, saved = Counter(e["agent"] for e in reached[name]), min((e["t1"] for e in calls if e["status"] == 200), default=NEVER)
            self.need(BROADCASTS, max(got.values(), default=0) <= 1, lambda: f"{name} reached an agent twice: {got}")
            if era is self:
                self.counts["broadcasts " + ("saved" if saved < NEVER else "unanswered, yet sent" if got else "unanswered")] += 1
                self.counts["broadcast messages"] += len(got)
            if not self.rested or not got and saved >= cut:
                continue
            must, may = self.matches(calls[0]["team"], calls[0]["t0"], min([saved, *(self.ran(e) + 10**6 for e in reached[name])]))
            must -= self.doomed.keys()
            self.need(BROADCASTS, must <= got.keys() <= may, lambda: f"{name} missed {must - got.keys()}, or wrongly reached {got.keys() - may}: {calls}")
            for answer in (e["answer"] for e in events["broadcast"] + events["broadcast_status"] if e["id"] == name and e["answer"].get("done")):
                self.need(BROADCASTS, answer["receivers"] == answer["sent"] == len(got) + answer["returned"], lambda: f"{name} reached {len(got)}, and says {answer}")

    def restored_streams(self, then, began):
        self.sources_in(then, self.after["source_post"])
        self.never_taken(then, self.after["source_old_era"], "a record of the era before")
        self.feeds_in(then, self.always("page"), REWOUND)
        self.broadcasts_in(then, self.after, began)


def plant_streams(events, judge, wanted):
    """Its turns are those of crews that the other plants leave alone."""
    turns = [e for agent in ("crew-1", "crew-2", "crew-3") for e in judge.history[agent] if e["kind"] == "msg" and not e["outs"]]
    records = (e for e in turns if e["id"].startswith("meters"))

    def lose(name, promise, e, mark):
        wanted[name] = (promise, mark)
        e.update(kind="hopfail", id="")

    def double(name, promise, e, mark):
        wanted[name] = (promise, mark)
        next(other for other in reversed(turns) if other["agent"] == e["agent"] and other["id"].startswith("trim")).update(id=e["id"], src=e["src"])

    lose("source's record lost", SOURCES, e := next(records), f"'{e['id']}'}} was answered")
    double("source's record twice", SOURCES, e := next(records), f"'{e['id']}'}} was answered")
    a, b = next(records), next(records)
    wanted["source's records swapped"] = (SOURCES, f"'{a['id']}'}} was applied after")
    a["id"], b["id"] = b["id"], a["id"]
    post = dict(t="source_post", t1=1, via="planted")
    events += [dict(post, said=[[a["id"], "number-reused"]]), dict(post, said=[[b["id"], "saved"]] * 2), dict(post, t="source_reuse", said=[["new-event", "duplicate"]])]
    wanted.update({"replay called new": (REPLAYS, "number-reused at 1 "), "saved twice": (REPLAYS, f"'{b['id']}'"), "new event called a duplicate": (REPLAYS, "new-event")})

    def pages(reader, test=lambda row: True):
        return (e for e in judge.of["page"] if e["reader"] == reader and e["stored"] and e["rows"] and test(e["rows"][0]))

    emits = pages("emits")
    next(emits)["rows"].pop()
    wanted["record lost in silence"] = (FEEDS, "emits was told of")
    (rows := next(emits)["rows"]).append(dict(rows[0], device="read-twice"))
    next(pages("narrow"))["rows"][0]["id"] = "4#uncommitted"
    wanted["record read twice"], wanted["record of a failed run"] = (FEEDS, "read-twice"), (FEEDS, "of no committed turn")
    a, b = next((a, b) for e in emits for a, b in zip(e["rows"], e["rows"][1:]) if a["agent"] == b["agent"])
    a["id"], b["id"] = b["id"], a["id"]
    wanted["records swapped"] = (FEEDS, f"out of order, or of no committed turn: {b}")
    if gap := next((e for e in judge.of["page"] if e["reader"] == "laggard" and e["stored"] and e["ranges"]), None):
        gap.update(ranges=[], count=0)
        wanted["gap not told"] = (FEEDS, "laggard was told of")
    next(pages("commands", lambda row: row["topic"] == "ended"))["rows"][0]["details"]["status"] = "wrong-status"
    rows, row = next((e["rows"], row) for e in pages("agents") for row in e["rows"] if row["topic"] == "retired" and row["agent"] in judge.history)
    rows.remove(row)
    events.append(dict(judge.of["device"][0], tag="unrecorded"))
    wanted.update({"wrong outcome on record": (HISTORY, "wrong-status"), "no record of a retirement": (HISTORY, "agents was told of"), "no record of an action": (HISTORY, "unrecorded")})

    told = (e for e in turns if e["id"].startswith("all-") and (calls := judge.calls[e["id"].partition("/")[0]])
            and e["agent"] in judge.matches(calls[0]["team"], calls[0]["t0"], e["seen"])[0])
    lose("broadcast misses one", BROADCASTS, e := next(told), f"{e['id'].partition('/')[0]} missed {{")
    double("broadcast twice", BROADCASTS, e := next(told), f"{e['id'].partition('/')[0]} reached an agent twice")
    next(other for other in reversed(judge.history["ledger-0"]) if other["id"].startswith("trim"))["id"] = e["id"].partition("/")[0] + "/ledger-0"
    wanted["broadcast to no match"] = (BROADCASTS, "wrongly reached {'ledger-0'}")
    e = next(e for e in judge.of["found"] if judge.matches(e["team"], e["t0"], e["t1"])[0] - judge.doomed.keys())
    events += [dict(e, names=[], via="found-none"), dict(e, names=e["names"] + ["untagged"])]
    wanted["search lacks one"], wanted["search has one more"] = (FINDS, "found-none"), (FINDS, "wrongly has {'untagged'}")

    e = judge.of["told_rejected"][0]
    events += [dict(e, id="never-rejected"), dict(e, t="reply", via="not-told")]
    next(pages("rejects"))["rows"].pop()
    turns[0]["outs"].append(["shrug", "kept-hook"])
    wanted.update({"false rejection": (REJECTS, "never-rejected"), "rejection not told": (REJECTS, "not-told"),
                   "rejection off the record": (REJECTS, "rejects was told of"), "hook counts without rejecting": (REJECTS, "kept-hook")})

    if judge.after["locks"]:
        events.append(dict(post, t="source_old_era", said=[["old-era", "saved"]], restored=True))
        for e in (e for e in judge.after["page"] if e["reader"] == "narrow" and e["code"] == "went-back"):
            e["stored"] = False
        wanted["old era accepted"], wanted["restore not told"] = (REPLAYS, "old-era"), (REWOUND, "narrow was never told")
