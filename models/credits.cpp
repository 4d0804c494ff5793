// Model E: flow control, for a ring of depots.
//
// Depot i holds agent i, which writes to agent i+1, and perhaps a stranger that
// writes to that agent too. Both share the depot's window toward the next depot.
// Each queue has one letter under way at most, and each waitlist one request.
// With `orders`, agent 0 starts with that many at the head of its mailbox, each of which sends one letter round the ring.
// Backstops fire only after a loss, so `ok` also says that none is needed without.
// Its relief of a ring is one step. `mesh` selects the second model below, which has the rules for rings in full.
#include <numeric>

#include "explore.h"

struct Credits {
  static constexpr int MAX = 3, OWN = 0, STRANGER = 1, SHARED = 2;
  int ring = option("ring", 2), strangers = option("strangers", 2), window = option("window", 1);
  int mailboxCap = option("mailbox", 2), softCap = option("soft", 2), hardCap = option("hard", 3);
  int strangerCap = option("stranger-queue", 1);
  int answers = option("answers", 1);  // the most that a handler sends
  int faults = option("faults", 1), hops = option("hops", 1);
  int orders = option("orders", 0);
  bool ordersFill = option("orders-fill");
  bool relief = option("relief");  // a ring of blocked agents is found and freed

  // Each of these removes or misreads one rule.
  bool answersNeedCredit = option("answers-need-credit"), forwarderWaits = option("forwarder-waits"),
       fullWaits = option("full-answered-when-room"), parkedHoldsCredit = option("parked-mail-holds-credit"),
       noReserve = option("no-reserve"), noOwnRequest = option("no-own-request"),
       staysParked = option("stays-on-shared-list"), reserveWaitsForQuarter = option("reserve-waits-for-a-quarter"),
       timersFree = option("timers-never-held"), handlersHeld = option("handlers-held-with-timers"),
       noProbe = option("no-probe"), noRepeat = option("request-not-repeated"),
       hopDrops = option("hop-drops-requests"), noResend = option("channel-end-resends-nothing"),
       asksOnce = option("list-asks-once"), bareRequest = option("request-without-probe"),
       ordersFirst = option("relief-keeps-order"), sameMailbox = option("relief-keeps-mailbox-cap"),
       sameOutbox = option("relief-keeps-outbox-cap");

  enum Letter : u8 { IDLE, SENT, PROBE, SAVED, FULL, AGAIN, LOST, FORGOTTEN };  // AGAIN is `moved` or `gap`
  enum Request : u8 { NONE, ASKED, KEPT, GRANTED, MISSING, DROPPED };

  struct Queue {
    u8 size, saved;  // in the outbox, and whether the receiver has the first
    u8 letter, stale;
    u8 parked, releasedBy;  // 1 + a waitlist's index, or 0
  };
  struct Depot {
    u8 mailbox, orders;  // the orders are among its mail, at the head
    u8 relieved;
    Queue queue[2];
    u8 request[3];  // by waitlist: each queue's own, then the shared one
    u8 first;       // which queue has waited longer on the shared list
  };
  struct State { Depot depot[MAX]; u8 faults, hops, bad; };

  State init() {
    require(ring >= 2 && ring <= MAX, "a ring has 2 or 3 depots");
    State s{};
    s.depot[0].mailbox = s.depot[0].orders = orders;
    return s;
  }
  u64 hash(const State& s) { return fingerprint(s); }

  int after(int i) { return (i + 1) % ring; }
  int before(int i) { return (i + ring - 1) % ring; }
  bool backlogged(const Queue& q) { return q.size >= softCap; }

  bool hasCredit(const Depot& d) {
    int used = 0;
    for (auto& q : d.queue) used += q.letter != IDLE || (parkedHoldsCredit && q.parked);
    return used < window;
  }

  // Only in a ring of two does the receiver write to its sender.
  bool waitsFor(const Depot& to, int sender) { return sender == OWN && (to.relieved || (ring == 2 && backlogged(to.queue[OWN]))); }

  // Orders are far smaller than letters, unless there are enough to fill the mailbox.
  int used(const Depot& d) { return d.mailbox - d.orders + (ordersFill && d.orders ? mailboxCap : 0); }

  bool fullFor(const Depot& to, int sender) {
    if (to.relieved && sender == OWN && !sameMailbox) return used(to) >= 2 * mailboxCap;
    if (used(to) >= mailboxCap) return true;
    return !noReserve && 2 * used(to) >= mailboxCap && backlogged(to.queue[OWN]) && !waitsFor(to, sender);
  }

  // Runs when a request arrives, and when the receiver's mailbox or outbox shrinks.
  void review(State& s, int receiver) {
    const Depot& to = s.depot[receiver];
    bool mostlyFree = 4 * used(to) < 3 * mailboxCap;
    FOR(list, 3) {
      u8& request = s.depot[before(receiver)].request[list];
      if (request == KEPT && !fullFor(to, list) && (mostlyFree || (waitsFor(to, list) && !reserveWaitsForQuarter)))
        request = GRANTED;
    }
  }

  bool waiting(const Depot& d, int list) { return d.queue[0].parked == list + 1 || d.queue[1].parked == list + 1; }

  void ask(Depot& d, int list) {
    bool released = d.queue[0].releasedBy == list + 1 || d.queue[1].releasedBy == list + 1;
    if (d.request[list] == NONE && !released && waiting(d, list)) d.request[list] = ASKED;
  }

  void park(Depot& d, int who) {
    int list = backlogged(d.queue[who]) && !noOwnRequest ? who : SHARED;
    d.queue[who].parked = list + 1;
    d.first = d.queue[!who].parked == SHARED + 1 && !who;
    ask(d, list);
  }

  void enqueue(Depot& d, int who, int count) {
    Queue& q = d.queue[who];
    q.size += count;
    if (q.parked == SHARED + 1 && backlogged(q) && !staysParked) park(d, who);
  }

  // A queue's own request comes with a probe. Otherwise a letter that is saved already could hold the ring's last slot.
  void settleParked(State& s, int i, Queue& q) {
    if (!q.parked || !q.saved) return;
    q.saved = 0, q.size--;
    if (!q.size) q.parked = 0;
    review(s, i);
  }

  // The steps that need no luck. `visit` is given each that can happen, as a function that takes it.
  template <class Visit> void work(const State& s, int i, Visit visit) {
    int n = after(i);
    const Depot &d = s.depot[i], &to = s.depot[n];
    FOR(who, 2) {
      const Queue& q = d.queue[who];
      auto step = [&](const char* label, auto action) {
        visit(label, i, who, [&](State& t) { action(t, t.depot[i], t.depot[i].queue[who]); });
      };
      if (q.size && q.letter == IDLE && !q.parked) {
        if (!q.releasedBy && waiting(d, SHARED))
          step("depot %d parks queue %d behind the others", [&](auto&, auto& x, auto&) { park(x, who); });
        else if (hasCredit(d))
          step("depot %d sends from queue %d", [&](auto&, auto&, auto& y) { y.letter = SENT; });
      }
      if (q.letter == SENT && q.stale) {
        if (hasCredit(to)) step("depot %d's letter from queue %d is forwarded", [&](auto&, auto&, auto& y) { y.stale = 0; });
        else if (!forwarderWaits)
          step("depot %d's letter from queue %d is answered `moved`", [&](auto&, auto&, auto& y) { y.stale = 0, y.letter = AGAIN; });
      } else if (q.letter == SENT && (q.saved || !fullFor(to, who))) {
        step("depot %d's letter from queue %d is saved", [&](auto& t, auto&, auto& y) { t.depot[n].mailbox += !y.saved, y.saved = 1, y.letter = SAVED; });
      } else if (q.letter == SENT && !fullWaits) {
        step("depot %d's letter from queue %d is answered `full`", [&](auto&, auto&, auto& y) { y.letter = FULL; });
      }
      if (q.letter == LOST && !noProbe) step("depot %d probes for queue %d", [&](auto&, auto&, auto& y) { y.letter = PROBE; });
      if (q.letter == PROBE)
        step("depot %d's probe for queue %d is answered", [&](auto&, auto&, auto& y) { y.letter = y.saved ? SAVED : AGAIN; });
      if (q.letter >= SAVED && q.letter <= AGAIN && (!answersNeedCredit || hasCredit(to)))
        step("depot %d hears the answer for queue %d", [&](auto& t, auto& x, auto& y) {
          int answer = y.letter, list = y.releasedBy - 1;
          y.letter = IDLE;
          if (answer == AGAIN) return;
          y.releasedBy = 0;
          if (answer == SAVED) y.size--, y.saved = 0, review(t, i);
          else park(x, who);
          if (list >= 0 && !asksOnce) ask(x, list);
        });
    }
    FOR(list, 3) {
      auto step = [&](const char* label, auto action) {
        visit(label, i, list, [&](State& t) { action(t, t.depot[i], t.depot[i].request[list]); });
      };
      if (d.request[list] == ASKED)
        step("depot %d's request for list %d arrives", [&](auto& t, auto& x, auto& r) {
          r = KEPT, review(t, n);
          if (list != SHARED && !bareRequest) settleParked(t, i, x.queue[list]);
        });
      if (d.request[list] == MISSING && !noRepeat)
        step("depot %d repeats the request for list %d", [&](auto&, auto&, auto& r) { r = ASKED; });
      if (d.request[list] == GRANTED)
        step("depot %d is granted room for list %d", [&](auto&, auto& x, auto& r) {
          Queue& y = x.queue[x.queue[x.first].parked == list + 1 ? x.first : !x.first];
          r = NONE;
          if (y.parked == list + 1) y.parked = 0, y.releasedBy = list + 1;
          if (list == SHARED) x.first = 0;
        });
    }
  }

  bool nextIsOrder(const Depot& d) { return d.orders && (!d.relieved || ordersFirst); }

  bool mayHandle(const Depot& d) {
    int cap = handlersHeld ? softCap : d.relieved && !sameOutbox ? 2 * hardCap : hardCap;
    return (nextIsOrder(d) || d.mailbox > d.orders) && d.queue[OWN].size + answers <= cap;
  }

  void handle(State& s, int i, int sends) {
    Depot& d = s.depot[i];
    // An order's letter is passed on until it is back at agent 0.
    if (orders) sends = i || nextIsOrder(d);
    d.orders -= nextIsOrder(d), d.mailbox--, enqueue(d, OWN, sends), review(s, i);
  }

  // A probe comes back only if every member is blocked. Each is then told, and ends its relief by itself.
  bool relieve(State& s) {
    FOR(i, ring) if (!relief || s.depot[i].relieved || !s.depot[i].mailbox || mayHandle(s.depot[i])) return false;
    FOR(i, ring) s.depot[i].relieved = 1, review(s, i);
    return true;
  }

  // Relief ends once the ring has gone quiet, which takes far longer than any step.
  bool endRelief(State& s) {
    bool any = false;
    FOR(i, ring) {
      const Depot& d = s.depot[i];
      if (d.relieved && (d.mailbox > d.orders || d.queue[OWN].size)) return false;
      any |= d.relieved;
    }
    FOR(i, ring) s.depot[i].relieved = 0;
    return any;
  }

  template <class Emit> void next(const State& s, Emit emit) {
    State r = s;
    if (relieve(r)) emit(r, "a probe comes back");
    else if (endRelief(r)) emit(r, "the relief ends");
    FOR(i, ring) {
      State t;
      const Depot& d = s.depot[i];
      Depot& x = t.depot[i];
      work(s, i, [&](const char* label, int depot, int index, auto take) { t = s, take(t), emit(t, label, depot, index); });
      if (mayHandle(d)) FOR(sends, answers + 1) t = s, handle(t, i, sends), emit(t, "agent %d handles a message, and sends %d", i, sends);
      if (!orders && d.queue[OWN].size < (timersFree ? hardCap : softCap)) t = s, enqueue(x, OWN, 1), emit(t, "agent %d's timer sends", i);
      if (i < strangers && d.queue[STRANGER].size < strangerCap) t = s, enqueue(x, STRANGER, 1), emit(t, "stranger %d sends", i);
      if (s.hops < hops) {
        t = s, t.hops++;
        FOR(k, ring) {
          FOR(who, 1 + (k < strangers)) t.depot[k].queue[who].stale = 1;
          for (u8& r : t.depot[k].request) r = r != KEPT ? r : hopDrops ? DROPPED : ASKED;
        }
        emit(t, "every agent hops");
      }
      if (s.faults == faults) continue;
      FOR(who, 2) if (d.queue[who].letter != IDLE && d.queue[who].letter < LOST)
        t = s, t.faults++, x.queue[who].letter = LOST, emit(t, "depot %d's letter, probe or answer for queue %d is lost", i, who);
      FOR(list, 3) if (d.request[list] != NONE && d.request[list] < MISSING)
        t = s, t.faults++, x.request[list] = MISSING, emit(t, "depot %d's request or grant for list %d is lost", i, list);
      t = s, t.faults++;
      for (auto& q : x.queue) q.letter = noResend && q.letter != IDLE ? FORGOTTEN : IDLE;
      for (u8& r : x.request) r = r == NONE ? NONE : MISSING;
      emit(t, "depot %d's channel ends", i);
    }
  }

  // Timers and strangers fall silent. A handler still needs room for its answer, but each message is the last of its chain.
  bool canFinish(State s) {
    FOR(round, 200 + 50 * orders) {
      bool moved = false, empty = true;
      FOR(i, ring) {
        bool taken = false;
        work(State(s), i, [&](auto, int, int, auto take) { if (!taken) take(s), taken = true; });
        if (mayHandle(s.depot[i])) handle(s, i, 0), taken = true;
        moved |= taken;
      }
      moved |= relieve(s) || endRelief(s);
      FOR(i, ring) empty &= !s.depot[i].mailbox && !s.depot[i].queue[OWN].size && !s.depot[i].queue[STRANGER].size;
      if (empty || !moved) return empty;
    }
    return false;
  }

  const char* check(const State& s) {
    int caps = relief ? 2 : 1;
    FOR(i, ring) if (s.depot[i].mailbox - s.depot[i].orders > caps * mailboxCap || s.depot[i].queue[OWN].size > caps * hardCap) return "over-cap";
    return canFinish(s) ? nullptr : "stuck";
  }
};

// Agents that all write to each other, with the rules of Rings, Stall, Deliveries, RoomRequests and Resident.fullFor.
//
// Outsiders send orders whenever fewer than `letters` are about. A handler picks a receiver, or none, and keeps to that
// choice when it is run again. Probes come back along any cycle of blocked agents. Each member hears of that by itself,
// late or never, and its ring may end at any moment. Mail moves in one step, since the model above covers how.
struct Mesh {
  static constexpr int MAX = 4, OUTSIDER = MAX, LONGEST = 8, NOBODY = 7;
  int agents = option("agents", 3), letters = option("letters", 6);
  int mailboxCap = option("mailbox", 1), softCap = option("soft", 1), hardCap = option("hard", 1);
  int answers = option("answers", 1);        // the most that a handler sends
  int agentCap = option("agent-cap", 255);   // a member that holds this much gets no more room
  bool toItself = option("to-itself");
  bool late = option("late");                // a member may hear of its ring after any number of other steps

  // Each of these removes or misreads one rule.
  bool noProbe = option("no-probe"), successorOnly = option("room-for-successor-only"), onlyDoubles = option("caps-only-double"),
       neverLapses = option("ring-never-lapses"), sameMailbox = option("ring-keeps-mailbox-cap"),
       noFirstLetter = option("no-room-for-a-first-letter"), callsWait = option("calls-ignore-the-ring");

  struct Ring { u8 from, to, caps; };  // none if caps is 0
  struct Choice { u8 receiver, count; };
  struct Agent {
    u8 size, mailbox[LONGEST];  // by sender, oldest first
    u8 queue[MAX];
    u8 running;                 // 1 + the sender whose oldest message its host has
    Choice choice[MAX + 1];     // for each sender's oldest message; none yet if count is 0
    Ring ring, news;
  };
  struct State { Agent agent[MAX]; u8 bad; };

  State init() {
    require(agents >= 1 && agents <= MAX && 2 * mailboxCap + agents <= LONGEST, "the mesh is too large");
    return {};
  }

  // Agents differ only in their names, which decide no more than whose probe finds a cycle.
  u64 hash(const State& s) {
    u8 name[NOBODY + 1] = {0, 1, 2, 3, 4, 5, 6, 7};
    u64 least = -1;
    do {
      State t{};
      FOR(i, agents) {
        const Agent& a = s.agent[i];
        Agent& x = t.agent[name[i]];
        x.size = a.size, x.running = a.running ? 1 + name[a.running - 1] : 0;
        FOR(k, a.size) x.mailbox[k] = name[a.mailbox[k]];
        FOR(k, agents) x.queue[name[k]] = a.queue[k];
        FOR(k, MAX + 1) if (a.choice[k].count) x.choice[name[k]] = {name[a.choice[k].receiver], a.choice[k].count};
        if (a.ring.caps) x.ring = {name[a.ring.from], name[a.ring.to], a.ring.caps};
        if (a.news.caps) x.news = {name[a.news.from], name[a.news.to], 1};
      }
      least = std::min(least, fingerprint(t));
    } while (std::next_permutation(name, name + agents));
    return least;
  }

  u64 shape(const State& s) {
    u64 sum = 0;
    for (auto& a : s.agent) sum += mix(1 + held(a) + 32 * a.size + 512 * a.ring.caps + 16384 * blocked(a));
    return sum;
  }

  int held(const Agent& a) { return std::accumulate(a.queue, a.queue + MAX, int(a.size)); }
  int total(const State& s) { return std::accumulate(s.agent, s.agent + MAX, 0, [&](int n, auto& a) { return n + held(a); }); }
  int caps(const Agent& a) { return std::max<int>(1, a.ring.caps); }
  int cap(const Agent& a, int to) { return hardCap * (successorOnly && a.ring.to != to ? 1 : caps(a)); }
  bool hasFrom(const Agent& a, int sender) { return std::count(a.mailbox, a.mailbox + a.size, sender); }
  bool follows(const Agent& a, int sender) { return a.ring.caps && a.ring.from == sender; }
  bool waitsFor(const Agent& a, int other) { return other < MAX && a.queue[other] >= softCap; }

  bool fullFor(const Agent& a, int sender) {
    if (follows(a, sender) && !sameMailbox) return a.size >= 2 * mailboxCap && (noFirstLetter || hasFrom(a, sender));
    bool backlogged = *std::max_element(a.queue, a.queue + MAX) >= softCap;
    return a.size >= mailboxCap || (2 * a.size >= mailboxCap && backlogged && !waitsFor(a, sender));
  }

  // Mail that was refused comes only when it is called for, and only a backlogged queue asks in its own name.
  bool isCalled(const State& s, int from, int to) {
    const Agent& a = s.agent[to];
    int asker = waitsFor(s.agent[from], to) ? from : OUTSIDER;
    bool needed = waitsFor(a, asker) || (follows(a, asker) && !callsWait);
    return (4 * a.size < 3 * mailboxCap || needed) && !fullFor(a, asker);
  }

  void save(State& s, int from, int to) {
    if (from != OUTSIDER) s.agent[from].queue[to]--;
    s.agent[to].mailbox[s.agent[to].size++] = from;
  }

  bool takes(const Agent& a, int sender) { return !a.ring.caps || follows(a, sender) || waitsFor(a, sender); }

  void feed(State& s) {
    for (Agent& a : s.agent) FOR(k, a.size) if (!a.running && takes(a, a.mailbox[k])) a.running = 1 + a.mailbox[k];
  }

  bool blocked(const Agent& a) {
    if (!a.running) return false;
    Choice c = a.choice[a.running - 1];
    return c.count && waitsFor(a, c.receiver) && a.queue[c.receiver] + c.count > cap(a, c.receiver);
  }

  void finish(Agent& a, Choice c) {
    u8* taken = std::find(a.mailbox, a.mailbox + a.size, a.running - 1);
    *std::copy(taken + 1, a.mailbox + a.size--, taken) = 0;
    a.choice[a.running - 1] = {}, a.running = 0;
    if (c.receiver != NOBODY) a.queue[c.receiver] += c.count;
  }

  // The depot cannot see which queue a handler waits for, so it suspects each that is backlogged.
  bool awaits(const Agent& a, int to) { return blocked(a) && waitsFor(a, to); }

  // Only the probe of a cycle's first agent goes all the way.
  void probe(const State& s, std::vector<int> path, std::vector<std::vector<int>>& found) {
    for (int to = path[0]; to < agents; to++) {
      if (!awaits(s.agent[path.back()], to)) continue;
      if (to == path[0]) found.push_back(path);
      if (std::count(path.begin(), path.end(), to)) continue;
      path.push_back(to), probe(s, path, found), path.pop_back();
    }
  }

  std::vector<std::vector<int>> cycles(const State& s) {
    std::vector<std::vector<int>> found;
    FOR(i, noProbe ? 0 : agents) probe(s, {i}, found);
    return found;
  }

  Ring placeIn(const std::vector<int>& cycle, int k) {
    return {u8(cycle[(k + cycle.size() - 1) % cycle.size()]), u8(cycle[(k + 1) % cycle.size()]), 1};
  }

  // A new ring, or none, loads the agent again.
  void setRing(Agent& a, Ring ring) {
    if (memcmp(&a.ring, &ring, sizeof ring)) a.ring = ring, a.running = 0;
  }

  void relieve(Agent& a, Ring place) {
    if (!awaits(a, place.to)) return;
    int filled = *std::max_element(a.queue, a.queue + MAX) / hardCap;
    place.caps = onlyDoubles || held(a) >= agentCap ? std::max(caps(a), 2) : 1 + std::max(caps(a), filled);
    setRing(a, place);
  }

  template <class Emit> void next(const State& s, Emit send) {
    State t;
    auto emit = [&](const char* label, auto... values) { feed(t), send(t, label, values...); };
    int spare = letters - total(s);
    FOR(i, agents) {
      const Agent& a = s.agent[i];
      Agent& x = t.agent[i];
      if (spare > 0 && !fullFor(a, OUTSIDER)) t = s, save(t, OUTSIDER, i), emit("agent %d gets an order", i);
      FOR(to, agents) if (a.queue[to] && !fullFor(s.agent[to], i)) t = s, save(t, i, to), emit("agent %d's letter to %d is saved", i, to);
      if (a.running && !a.choice[a.running - 1].count) {
        t = s, finish(x, {NOBODY, 0}), emit("agent %d uses up a message", i);
        FOR(to, agents) FOR(more, std::clamp(spare + 1, 1, answers)) {
          if (to == i && !toItself) continue;
          Choice c{u8(to), u8(1 + more)};
          t = s, x.choice[a.running - 1] = c;
          if (blocked(x)) emit("agent %d waits to send %d to %d", i, c.count, to);
          else finish(x, c), emit("agent %d sends %d to %d", i, c.count, to);
        }
      } else if (a.running && !blocked(a)) {
        t = s, finish(x, a.choice[a.running - 1]), emit("agent %d's handler goes on", i);
      }
      if (a.ring.caps) t = s, setRing(x, {}), emit("agent %d's ring ends", i);
      if (a.news.caps) t = s, x.news = {}, relieve(x, a.news), emit("agent %d hears of its ring", i);
    }
    for (auto& cycle : cycles(s)) {
      for (int told = 1; told < 1 << cycle.size(); told++) {
        t = s;
        FOR(k, cycle.size()) {
          if (!(told >> k & 1)) continue;
          if (late) t.agent[cycle[k]].news = placeIn(cycle, k);
          else relieve(t.agent[cycle[k]], placeIn(cycle, k));
        }
        emit("agent %d's probe comes back through %d agents, and those of mask %d are told", cycle[0], int(cycle.size()), told);
      }
    }
  }

  bool quiet(const Agent& a) { return a.ring.caps && !waitsFor(a, a.ring.to) && !hasFrom(a, a.ring.from); }

  // Whether some handler goes on, whichever probes come back. Waits end shortest first: a quiet ring, a probe, a lapse.
  bool goesOn(State s, int waits) {
    feed(s);
    FOR(from, agents) FOR(to, agents) while (s.agent[from].queue[to] && isCalled(s, from, to)) save(s, from, to), feed(s);
    for (Agent& a : s.agent) if (a.running && !blocked(a)) return true;
    if (!total(s) || !waits) return !total(s);
    for (Agent& a : s.agent) if (quiet(a)) return setRing(a, {}), goesOn(s, waits - 1);
    auto found = cycles(s);
    for (auto& cycle : found) {
      State t = s;
      FOR(k, cycle.size()) relieve(t.agent[cycle[k]], placeIn(cycle, k));
      if (!goesOn(t, waits - 1)) return false;
    }
    if (found.empty() && !neverLapses) for (Agent& a : s.agent) setRing(a, {});
    return !found.empty() || goesOn(s, waits - 1);
  }

  const char* check(const State& s) {
    for (auto& a : s.agent) if (a.size > 2 * mailboxCap + agents - 1) return "over-cap";
    return goesOn(s, 3 * agents + 3) ? nullptr : "stuck";
  }
};

int main(int argc, char** argv) {
  readArguments(argc, argv);
  if (option("mesh")) {
    Mesh model;
    int walks = option("walks"), seed = option("seed", 1);
    require(args.empty(), "unknown argument");
    return walks ? report(model, wander(model, walks, seed)) : explore(model);
  }
  Credits model;
  return explore(model);
}
