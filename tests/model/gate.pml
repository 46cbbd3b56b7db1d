/* The rejoin gate, if the log may excuse gateways that are absent (journal/excused-gateways.md).
 *
 * Each entry holds a roster: the seats that vote, and the seats that a gate must ask. The rules:
 *
 * 1. A quorum is a majority of all SEATS, however few of them vote.
 * 2. Only those that vote, by the leader's newest roster, count towards it.
 * 3. A seat gets its vote back only after a roster that has it asked is committed.
 * 4. A gate goes by the furthest log that it has heard of. It asks all whom the last committed
 *    roster there names, and all whom any later one does.
 *
 * Each name in an #ifdef breaks one of them, or the gate itself.
 *
 * An election and a gate's two rounds are single steps, as the rules in journal/rejoin-gate.md make
 * them. An acknowledgement is not: a leader goes on counting one whose sender has lost its disk.
 * A replica that is down, paused or cut off is one that takes no step.
 */

#ifndef SEATS
#define SEATS 5
#endif
#ifndef CHANGES
#define CHANGES 3
#endif
/* After this many, an election is still checked, but the run does not go on from it. */
#ifndef ELECTIONS
#define ELECTIONS 0
#endif
#define ENTRIES (CHANGES + ELECTIONS)

#define ALL ((1 << SEATS) - 1)
#define MAJORITY (SEATS / 2 + 1)
#define has(set, member) ((((set) >> (member)) & 1) == 1)
#define within(part, whole) (((part) & ~(whole)) == 0)
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

#ifdef MAJORITY_OF_VOTERS
#define quorum(entry) (size(votes[entry]) / 2 + 1)
#else
#define quorum(entry) MAJORITY
#endif

#ifdef EXCUSED_ARE_COUNTED
#define counted(entry) ALL
#else
#define counted(entry) votes[entry]
#endif

/* Entries are numbered as they are made, and form a tree. A log is named by its last entry, and a
 * term by the entry with which its leader began. */
byte made = 0;
byte elections = 0;
byte history[ENTRIES + 1]; /* The set of this entry and those before it. */
byte term_of[ENTRIES + 1];
byte votes[ENTRIES + 1];
byte asked[ENTRIES + 1];
byte committed = 0;
byte newest_term = 0;
#define is_further(a, b) (term_of[a] > term_of[b] || (term_of[a] == term_of[b] && (a) > (b)))

byte last[SEATS];
byte term[SEATS];
byte acks[SEATS]; /* Of a leader's last entry, until that is committed. */
byte leaders = 1;
byte gated = 0; /* These have an old or empty disk, and may answer as if they had nothing. */

/* The arguments of a step. They are 0 between steps. */
byte self, set, old;
hidden byte i, best, needed, highest, fits;

inline append(new_votes, new_asked) {
  made++;
  history[made] = history[last[self]] | 1 << made;
  term_of[made] = term[self];
  votes[made] = new_votes;
  asked[made] = new_asked;
  last[self] = made;
  acks[self] = 1 << self
}

inline step_down(who) {
  leaders = leaders & ~(1 << who);
  acks[who] = 0
}

/* Of `set`: the furthest log, beside the one that `best` starts as, and the highest term. */
inline survey() {
  highest = term_of[best];
  for (i : 0 .. SEATS - 1) {
    if
    :: has(set, i) ->
      best = (is_further(last[i], best) -> last[i] : best);
      highest = (term[i] > highest -> term[i] : highest)
    :: else
    fi
  }
}

inline take_office() {
  elections++;
  newest_term = made + 1;
  for (i : 0 .. SEATS - 1) {
    if
    :: has(set, i) -> term[i] = newest_term; step_down(i)
    :: else
    fi
  }
  leaders = leaders | 1 << self;
  append(votes[best], asked[best])
}

inline elect() {
  best = last[self];
  survey();
  if
  :: best == last[self] && within(set, counted(best)) ->
    assert(highest == newest_term);
    assert(has(history[best], committed));
    if
    :: elections < ELECTIONS -> take_office()
    :: else
    fi
  :: else
  fi
}

/* `self` takes the log of leader `old`, and acknowledges it. */
inline follow() {
  step_down(self);
  term[self] = term[old];
  last[self] = last[old];
  acks[old] = (acks[old] == 0 -> 0 : acks[old] | 1 << self);
  if
  :: size(acks[old] & counted(last[old])) >= quorum(last[old]) ->
    acks[old] = 0;
    assert(has(history[last[old]], committed) || has(history[committed], last[old]));
    committed = (has(history[committed], last[old]) -> committed : last[old])
  :: else
  fi
}

inline admit() {
  gated = gated & ~(1 << self);
  last[self] = best;
#ifdef TERM_IS_NOT_ADOPTED
  term[self] = term_of[best]
#else
  term[self] = highest
#endif
}

/* `self` has heard `set`. Its own disk, or that of another gated replica, ends with entry `old`. */
inline pass_gate() {
  best = old;
  survey();
  needed = 0;
  for (i : 0 .. made) {
    if
    :: has(history[best], i) ->
#ifdef EXCUSE_IS_NOT_COMMITTED
      needed = asked[i]
#else
      needed = (has(history[committed], i) -> asked[i] : needed | asked[i])
#endif
    :: else
    fi
  }
  /* The other way through: a quorum of peers that are past the gate, one of them their leader.
   * A leader in the middle of a change that has shrunk its quorum vouches for nobody. */
  fits = false;
  for (i : 0 .. SEATS - 1) {
    fits = fits || (has(set & leaders, i) && term[i] == highest &&
                    size(set & ~gated & counted(last[i])) >= quorum(last[i]) &&
                    (acks[i] == 0 || quorum(last[i]) == MAJORITY))
  }
  if
  :: within(needed, set) || fits ->
#ifdef NOBODY_IS_EVER_SKIPPED
    assert(size(set) > MAJORITY);
#endif
    admit()
  :: else
  fi
}

/* Seats are alike, so these stand for the rest: the last two, either of them, or two others. */
inline choose_who_stays() {
  if
  :: set = votes[last[self]] & ~(1 << (SEATS - 1))
  :: set = votes[last[self]] & ~(1 << (SEATS - 2))
#ifndef MAJORITY_OF_VOTERS
  :: set = votes[last[self]] & ~(3 << (SEATS - 2))
  :: set = votes[last[self]] & ~(3 << 1)
#endif
  fi
}

inline change_roster() {
  old = last[self];
  if
  :: choose_who_stays();
    if
    :: set != votes[old] && has(set, self) && size(set) >= MAJORITY -> append(set, set)
    :: else
    fi
#ifdef VOTE_RETURNS_AT_ONCE
  :: asked[old] != ALL -> append(ALL, ALL)
#else
  :: asked[old] != ALL -> append(votes[old], ALL)
  :: asked[old] != votes[old] -> append(asked[old], asked[old])
#endif
  fi
}

init {
  d_step { history[0] = 1; votes[0] = ALL; asked[0] = ALL }
  do
  :: atomic {
      select (self : 0 .. SEATS - 1);
      if
      :: has(gated, self) ->
        select (set : 0 .. ALL);
        if
        :: has(set, self) && size(set) >= MAJORITY ->
          select (old : 0 .. made);
          skip; /* Spin cannot jump from a loop into a d_step. */
          d_step { pass_gate() }
        :: else
        fi
      :: !has(gated, self) && size(gated) < MAJORITY - 1 ->
        d_step { gated = gated | 1 << self; step_down(self); last[self] = 0; term[self] = 0 }
      :: !has(gated, self) ->
        select (old : 0 .. SEATS - 1);
        if
        :: old != self && has(leaders, old) && term[old] >= term[self] -> d_step { follow() }
        :: else
        fi
      :: !has(gated | leaders, self) ->
        select (set : 0 .. ALL);
        if
        :: has(set, self) && (set & gated) == 0 && size(set) == quorum(last[self]) ->
          d_step { elect() }
        :: else
        fi
      :: made - elections < CHANGES && has(leaders, self) && acks[self] == 0 -> change_roster()
      fi;
      self = 0; set = 0; old = 0
    }
  od
}
