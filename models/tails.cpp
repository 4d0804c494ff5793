// Model G: a mailbox whose tail stays behind when its agent hops.
//
//   1. A mailbox is its head, then its segments, then its rear. Only the head is handled.
//   2. The departure's commit freezes what is beyond the head as the first segment, and a long
//      rear as the last. They stay in that depot, and each has a number that is never used again.
//   3. While there is a segment, new mail joins the rear, and none is handled before it is saved.
//   4. A piece commits only if it begins where the first segment has got to. After the last
//      segment the rear joins the head.
//   5. The commit that finishes or purges a segment notes it as spent. That depot tells the
//      holder, until the holder has committed that it has freed it.
//   6. A retired agent ends only when it has no segment.
//
// Letters are numbered in the order of their saving. A frame may arrive any number of times, at
// any time, or never. A leader's proposal commits later, or is lost in a crash.
#include "explore.h"

struct Tails {
  enum { DEPOTS = 3, LETTERS = 6, SEGMENTS = 8, NOWHERE = 9 };
  int depots = option("depots", 2), letters = option("letters", 4), hops = option("hops", 3),
      purges = option("purges"), retires = option("retires");
  // Each of these removes or misreads one rule.
  bool anyOffset = option("piece-at-any-offset"), anySegment = option("piece-of-any-segment"),
       joinsHead = option("new-mail-joins-head"), early = option("mail-is-handed-early"),
       splitLast = option("split-goes-last"), byDepot = option("numbered-by-depot"),
       freeOnSend = option("freed-when-sent"), freeOnProposal = option("freed-when-proposed"),
       spentInMemory = option("spent-is-not-logged"), purgeHead = option("purge-spares-tail"),
       purgeSilent = option("purge-tells-nobody"), endsEarly = option("ends-with-tail");

  struct Run { u8 n, at[LETTERS]; };
  struct Segment { u8 number, depot, next, end; };
  struct Piece { u8 number, from; Run letters; };  // none if it has no letters
  struct State {
    u8 depot, inParcel, hops, saved, done, purged, closed, ended, count;  // done: the last letter handled or purged
    Run head, rear, held[SEGMENTS];
    Segment tail[SEGMENTS];
    u8 spentAt[SEGMENTS], freeSent, freedSent;  // spentAt: 1 + the depot
    Piece wire, proposed[DEPOTS];               // one piece lingers on the wire, until another takes its place
    u8 bad;
  };
  enum { FINE, REORDERED };

  State init() {
    require(depots <= DEPOTS && letters <= LETTERS && 2 * hops <= SEGMENTS, "bounds too large");
    return {};
  }
  u64 hash(const State& s) { return fingerprint(s); }

  static void add(Run& to, const Run& more) {
    FOR(i, more.n) if (to.n < LETTERS) to.at[to.n++] = more.at[i];
  }
  static Run part(const Run& all, int from, int until) {
    Run some{};
    for (int i = from; i < std::min<int>(until, all.n); i++) some.at[some.n++] = all.at[i];
    return some;
  }
  static bool here(const State& s, int depot) { return s.depot == depot && !s.inParcel && !s.ended; }

  void leave(State& s, Run mail, bool first) {
    u8 number = 2 * (byDepot ? s.depot : s.hops) + !first;
    s.held[number] = mail;
    s.tail[s.count] = {number, s.depot, 0, mail.n};
    if (first && !splitLast) std::rotate(s.tail, s.tail + s.count, s.tail + s.count + 1);
    s.count++;
  }
  void dropFirst(State& s, bool tell) {
    if (tell) s.spentAt[s.tail[0].number] = 1 + s.depot;
    s.tail[0] = {};
    std::rotate(s.tail, s.tail + 1, s.tail + s.count--);
    if (!s.count) add(s.head, s.rear), s.rear = {};
  }
  void apply(State& s, int depot, const Piece& piece) {
    Segment& first = s.tail[0];
    if (!here(s, depot) || !s.count) return;
    if ((piece.number != first.number && !anySegment) || (piece.from != first.next && !anyOffset)) return;
    add(s.head, piece.letters);
    if ((first.next += piece.letters.n) >= first.end) dropFirst(s, true);
  }
  static void consume(State& s, int letter) {
    if (letter != ++s.done) s.bad = REORDERED;
  }
  static void handle(State& s) { consume(s, s.head.at[0]), s.head = part(s.head, 1, LETTERS); }

  template <class Emit> void next(const State& s, Emit emit) {
    State t;
    if (s.inParcel) t = s, t.inParcel = 0, emit(t, "land: in depot %d", s.depot);
    if (here(s, s.depot)) {
      if (s.saved < letters && !s.closed) {
        t = s, add(s.count && !joinsHead ? t.rear : t.head, {1, {++t.saved}}), emit(t, "save: letter %d", t.saved);
        if (!s.head.n && (!s.count || early)) t = s, consume(t, ++t.saved), emit(t, "express: one commit saves and handles letter %d", t.saved);
      }
      if (s.head.n) t = s, handle(t), emit(t, "handle: letter %d", s.head.at[0]);
      if (s.hops < hops) FOR(to, depots) if (to != s.depot) FOR(cuts, 4) {
        if ((cuts & 1 && s.head.n < 2) || (cuts & 2 && !s.rear.n)) continue;
        t = s;
        if (cuts & 2) leave(t, s.rear, false), t.rear = {};
        if (cuts & 1) leave(t, part(s.head, 1, LETTERS), true), t.head = part(s.head, 0, 1);
        t.depot = to, t.inParcel = 1, t.hops++, emit(t, "depart: for depot %d, splitting the head %d, leaving the rear %d", to, cuts & 1, cuts >> 1);
      }
      if (s.purged < purges) {
        t = s, t.purged++, t.done = s.saved;
        while (t.count && !purgeHead) dropFirst(t, !purgeSilent);
        t.head = {}, emit(t, "purge");
      }
      if (retires && !s.closed) t = s, t.closed = 1, emit(t, "retire");
      if (s.closed && !s.head.n && (!s.count || endsEarly)) t = s, t.ended = 1, emit(t, "end");
    }
    // A request may be old, so a holder answers for any place in any segment.
    FOR(n, SEGMENTS) FOR(from, s.held[n].n) for (int size = 1; size <= 2 && from + size <= s.held[n].n; size++) {
      t = s, t.wire = {u8(n), u8(from), part(s.held[n], from, from + size)};
      if (freeOnSend && from + size == s.held[n].n) t.held[n] = {};
      emit(t, "send: %d letters of segment %d from %d", size, n, from);
    }
    FOR(d, depots) {
      if (s.wire.letters.n && here(s, d) && !s.proposed[d].letters.n) {
        t = s, t.proposed[d] = s.wire;
        if (freeOnProposal && s.count && s.wire.number == s.tail[0].number && s.wire.from == s.tail[0].next &&
            s.wire.from + s.wire.letters.n == s.tail[0].end)
          t.freeSent |= 1 << s.wire.number;
        emit(t, "propose: depot %d takes the piece", d);
      }
      if (s.proposed[d].letters.n) t = s, t.proposed[d] = {}, apply(t, d, s.proposed[d]), emit(t, "commit: the piece, in depot %d", d);
      t = s, t.proposed[d] = {};
      FOR(n, SEGMENTS) if (spentInMemory && s.spentAt[n] == 1 + d) t.spentAt[n] = 0;
      emit(t, "crash: depot %d has a new leader", d);
    }
    FOR(n, SEGMENTS) {
      if (s.spentAt[n]) t = s, t.freeSent |= 1 << n, emit(t, "tell: segment %d is spent", n);
      if (s.freeSent >> n & 1) t = s, t.held[n] = {}, t.freedSent |= 1 << n, emit(t, "free: segment %d", n);
      if (s.freedSent >> n & 1) t = s, t.spentAt[n] = 0, emit(t, "forget: segment %d", n);
    }
  }

  // From every state, fetching and handling must give each saved letter once and in order, and leave nothing behind.
  const char* check(State s) {
    if (s.ended && s.done != s.saved) return "mail-lost";
    for (s.inParcel = 0; !s.bad && (s.head.n || s.count);) {
      if (s.head.n) {
        handle(s);
        continue;
      }
      Segment first = s.tail[0];
      Run more = part(s.held[first.number], first.next, first.next + 1);
      if (!more.n) return "mail-lost";
      apply(s, s.depot, {first.number, first.next, more});
    }
    if (s.bad) return "out-of-order";
    if (s.done != s.saved) return "mail-lost";
    FOR(n, SEGMENTS) if (s.held[n].n && !s.spentAt[n]) return "leak";
    return nullptr;
  }
};

int main(int argc, char** argv) {
  readArguments(argc, argv);
  Tails model;
  return explore(model);
}
