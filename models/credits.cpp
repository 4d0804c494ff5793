// Model E: flow control, for a ring of depots.
//
// Depot i holds agent i, which writes to agent i+1, and perhaps a stranger that
// writes to that agent too. Both share the depot's window toward the next depot.
// Each queue has one letter under way at most, and each waitlist one request.
// With `orders`, agent 0 starts with that many at the head of its mailbox, each of which sends one letter round the ring.
// Backstops fire only after a loss, so `ok` also says that none is needed without.
// An outbox has no cap, so `letters` bounds how many are about at once.
#include "explore.h"

struct Credits {
  static constexpr int MAX = 3, OWN = 0, STRANGER = 1, SHARED = 2;
  int ring = option("ring", 2), strangers = option("strangers", 2), window = option("window", 1);
  int mailboxCap = option("mailbox", 2), softCap = option("soft", 2), letters = option("letters", 10);
  int strangerCap = option("stranger-queue", 1);
  int answers = option("answers", 1);  // the most that a handler sends
  int faults = option("faults", 1), hops = option("hops", 1);
  int orders = option("orders", 0);
  bool ordersFill = option("orders-fill");

  // Each of these removes or misreads one rule.
  bool answersNeedCredit = option("answers-need-credit"), forwarderWaits = option("forwarder-waits"),
       parkedHoldsCredit = option("parked-mail-holds-credit"),
       handlersHeld = option("handlers-held-with-timers"),
       noProbe = option("no-probe"), noRepeat = option("request-not-repeated"),
       hopDrops = option("hop-drops-requests"), noResend = option("channel-end-resends-nothing"),
       asksOnce = option("list-asks-once");
  int outboxCap = option("outbox-cap");

  enum Letter : u8 { IDLE, SENT, PROBE, SAVED, FULL, AGAIN, LOST, FORGOTTEN };  // AGAIN is `moved` or `gap`
  enum Request : u8 { NONE, ASKED, KEPT, GRANTED, MISSING, DROPPED };

  struct Queue {
    u8 size, saved;  // in the outbox, and whether the receiver has the first
    u8 letter, stale;
    u8 parked, releasedBy;  // 1 + a waitlist's index, or 0
  };
  struct Depot {
    u8 mailbox, orders;  // the orders are among its mail, at the head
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

  // Orders are far smaller than letters, unless there are enough to fill the mailbox.
  int used(const Depot& d) { return d.mailbox - d.orders + (ordersFill && d.orders ? mailboxCap : 0); }

  bool full(const Depot& to) { return used(to) >= mailboxCap; }

  // Runs when a request arrives, and when the receiver's mailbox shrinks.
  void review(State& s, int receiver) {
    bool mostlyFree = 4 * used(s.depot[receiver]) < 3 * mailboxCap;
    for (u8& request : s.depot[before(receiver)].request) request = request == KEPT && mostlyFree ? GRANTED : request;
  }

  bool waiting(const Depot& d, int list) { return d.queue[0].parked == list + 1 || d.queue[1].parked == list + 1; }

  void ask(Depot& d, int list) {
    bool released = d.queue[0].releasedBy == list + 1 || d.queue[1].releasedBy == list + 1;
    if (d.request[list] == NONE && !released && waiting(d, list)) d.request[list] = ASKED;
  }

  void park(Depot& d, int who) {
    int list = backlogged(d.queue[who]) ? who : SHARED;
    d.queue[who].parked = list + 1;
    d.first = d.queue[!who].parked == SHARED + 1 && !who;
    ask(d, list);
  }

  void enqueue(Depot& d, int who, int count) {
    Queue& q = d.queue[who];
    q.size += count;
    if (q.parked == SHARED + 1 && backlogged(q)) park(d, who);
  }

  // A queue's own request comes with a probe, which settles a letter that is saved already.
  void settleParked(Queue& q) {
    if (!q.parked || !q.saved) return;
    q.saved = 0, q.size--;
    if (!q.size) q.parked = 0;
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
      } else if (q.letter == SENT && (q.saved || !full(to))) {
        step("depot %d's letter from queue %d is saved", [&](auto& t, auto&, auto& y) { t.depot[n].mailbox += !y.saved, y.saved = 1, y.letter = SAVED; });
      } else if (q.letter == SENT) {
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
          if (answer == SAVED) y.size--, y.saved = 0;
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
          if (list != SHARED) settleParked(x.queue[list]);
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

  bool nextIsOrder(const Depot& d) { return d.orders; }

  bool mayHandle(const Depot& d) {
    int cap = handlersHeld ? softCap : outboxCap;
    return d.mailbox && (!cap || d.queue[OWN].size + answers <= cap);
  }

  int about(const State& s) {
    int count = 0;
    for (auto& d : s.depot) count += d.mailbox + d.queue[OWN].size - d.queue[OWN].saved + d.queue[STRANGER].size - d.queue[STRANGER].saved;
    return count;
  }

  void handle(State& s, int i, int sends) {
    Depot& d = s.depot[i];
    // An order's letter is passed on until it is back at agent 0.
    if (orders) sends = i || nextIsOrder(d);
    d.orders -= nextIsOrder(d), d.mailbox--, enqueue(d, OWN, sends), review(s, i);
  }

  template <class Emit> void next(const State& s, Emit emit) {
    int room = letters - about(s);
    FOR(i, ring) {
      State t;
      const Depot& d = s.depot[i];
      Depot& x = t.depot[i];
      work(s, i, [&](const char* label, int depot, int index, auto take) { t = s, take(t), emit(t, label, depot, index); });
      if (mayHandle(d)) FOR(sends, std::clamp(room + 1, 0, answers) + 1) t = s, handle(t, i, sends), emit(t, "agent %d handles a message, and sends %d", i, sends);
      if (!orders && room > 0 && !backlogged(d.queue[OWN])) t = s, enqueue(x, OWN, 1), emit(t, "agent %d's timer sends", i);
      if (room > 0 && i < strangers && d.queue[STRANGER].size < strangerCap) t = s, enqueue(x, STRANGER, 1), emit(t, "stranger %d sends", i);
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

  // Timers and strangers fall silent, and each message is the last of its chain.
  bool canFinish(State s) {
    FOR(round, 200 + 50 * orders) {
      bool moved = false, empty = true;
      FOR(i, ring) {
        bool taken = false;
        work(State(s), i, [&](auto, int, int, auto take) { if (!taken) take(s), taken = true; });
        if (mayHandle(s.depot[i])) handle(s, i, 0), taken = true;
        moved |= taken;
      }
      FOR(i, ring) empty &= !s.depot[i].mailbox && !s.depot[i].queue[OWN].size && !s.depot[i].queue[STRANGER].size;
      if (empty || !moved) return empty;
    }
    return false;
  }

  const char* check(const State& s) {
    FOR(i, ring) if (s.depot[i].mailbox - s.depot[i].orders > mailboxCap) return "over-cap";
    return canFinish(s) ? nullptr : "stuck";
  }
};

int main(int argc, char** argv) {
  readArguments(argc, argv);
  Credits model;
  return explore(model);
}
