/* The rejoin gate loses nothing, with pledges and with replacements (journal/pledges.md).
 *
 * Seats 0 to 2 are the circle. The first PLEDGERS of them may pledge at any time, so this holds
 * whenever they choose to. progress.pml checks that they choose well. The rules:
 *
 * 1. A replica that is bound follows, votes for and counts only the other two of the circle.
 * 2. It is free again only once one of those has let go of its pledge.
 * 3. A holder vouches only if it is past the gate, and has the position and term of the pledge.
 * 4. A gate does without the rest only if both holders vouch.
 * 5. A replica that restarts is bound by a pledge that all whom it has heard of the circle hold.
 * 6. The holder of a seat counts for nothing from the entry on that takes its vote.
 * 7. A gate outside the circle does without one peer, if both holders vouch for that one's pledge.
 * 8. A leader that is free again counts no acknowledgement that an outsider sent while it was bound.
 * 9. A gate needs no leader if a majority that is past the gate has left its highest term. A
 *    replica may have left a term only in memory, so every gate takes that over from its peers.
 *    The code calls the next term a fence.
 * 10. Without a leader, a replica takes from another only what continues its log, and acknowledges
 *    that to nobody.
 *
 * Each name in an #ifdef breaks one of them, or the gate itself.
 *
 * An election and a gate's two rounds are single steps, as the rules in journal/rejoin-gate.md make
 * them. An acknowledgement is not: a leader goes on counting one whose sender has lost its disk.
 * A replica that is down, paused or cut off is one that takes no step.
 */

#define SEATS 5
#ifndef PLEDGERS
#define PLEDGERS 1
#endif
/* Entries that a leader makes beside its first. */
#ifndef APPENDS
#define APPENDS 1
#endif
/* After this many, an election is still checked, but the run does not go on from it. */
#ifndef ELECTIONS
#define ELECTIONS 0
#endif
/* Whether a replica may leave its term for one that has no leader. */
#ifndef LEAVING
#define LEAVING 0
#endif
/* Whether it may copy a follower's entries. */
#ifndef COPYING
#define COPYING 0
#endif
#define ENTRIES (APPENDS + ELECTIONS)

#define ALL 31
#define CIRCLE 7
/* Of five voters, and of the four that are left during a replacement. */
#define MAJORITY 3
#define has(set, member) ((((set) >> (member)) & 1) == 1)
#define within(part, whole) (((part) & ~(whole)) == 0)
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

#define company(who) (has(bound, who) -> CIRCLE : ALL)
#ifdef BOUND_FOLLOW_ANYBODY
#define may_follow(who, leader) true
#else
#define may_follow(who, leader) has(company(who), leader)
#endif
#ifdef ANY_LOG_IS_COPIED
#define may_copy(who, other) true
#else
#define may_copy(who, other) has(history[last[other]], last[who])
#endif
#ifdef BOUND_COUNT_ANYBODY
#define counted_by(leader) ALL
#else
#define counted_by(leader) company(leader)
#endif
#ifdef BOUND_VOTE_FOR_ANYBODY
#define electors_of(candidate) ALL
#else
#define electors_of(candidate) (has(CIRCLE, candidate) -> ALL : ALL & ~bound)
#endif
#ifdef LEAVER_IS_COUNTED
#define voters(entry) ALL
#else
#define voters(entry) votes[entry]
#endif

/* Entries are numbered as they are made, and form a tree. A log is named by its last entry, and a
 * term by the entry with which its leader began. */
byte made = 0;
byte elections = 0;
byte history[ENTRIES + 1]; /* The set of this entry and those before it. */
byte term_of[ENTRIES + 1];
byte votes[ENTRIES + 1];
byte committed = 0;
byte newest_term = 0;
#define is_further(a, b) (term_of[a] > term_of[b] || (term_of[a] == term_of[b] && (a) > (b)))

byte last[SEATS];
byte term[SEATS];
byte acks[SEATS]; /* Of a leader's last entry, until that is committed. */
#ifdef LATE_ACK_IS_COUNTED
byte late[SEATS]; /* Those that are on their way to it until it is free. */
#endif
byte leaders = 0;
byte left = 0; /* These are beyond their `term`, and follow its leader no more. */
byte gated = 0; /* These have an old or empty disk, and may answer as if they had nothing. */
byte fresh = 0; /* A new holder of its seat. It is gated too, but is no disk that has lost data. */

byte bound = 0;
byte pledging = 0; /* Those of the bound that know what they have pledged, and repeat it. */
typedef Pledge { bool is_made; byte since; byte in_term }
/* What each of the circle has of each pledge, the pledger included. */
Pledge copies[PLEDGERS * 3];
#define copy(pledger, holder) copies[(pledger) * 3 + (holder)]

/* The arguments of a step. They are 0 between steps. */
byte self, set, old;
hidden byte i, best, highest, fits, holders, vouchers, absent, is_spoken_for, beyond;

inline append(new_votes) {
  made++;
  history[made] = history[last[self]] | 1 << made;
  term_of[made] = term[self];
  votes[made] = new_votes;
  last[self] = made;
#ifdef LATE_ACK_IS_COUNTED
  late[self] = 0;
#endif
  acks[self] = 1 << self
}

inline step_down(who) {
  leaders = leaders & ~(1 << who);
  acks[who] = 0
}

#define write(pledger, holder, new_is_made, new_since, new_term) \
  copy(pledger, holder).is_made = new_is_made; \
  copy(pledger, holder).since = new_since; \
  copy(pledger, holder).in_term = new_term

inline set_free(who) {
  bound = bound & ~(1 << who);
  pledging = pledging & ~(1 << who)
}

inline wipe(who) {
  gated = gated | 1 << who;
  step_down(who);
  last[who] = 0;
  term[who] = 0;
  left = left & ~(1 << who);
  set_free(who);
  for (i : 0 .. PLEDGERS - 1) {
    if
    :: has(CIRCLE, who) -> write(i, who, false, 0, 0)
    :: else
    fi
  }
}

/* Of `set`: the furthest log, beside the one that `best` starts as, the highest term, and
 * who has left that. */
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
  beyond = 0;
  for (i : 0 .. SEATS - 1) { beyond = beyond | (has(set & left, i) && term[i] == highest) << i }
}

inline take_office() {
  elections++;
  newest_term = made + 1;
  left = left & ~set;
  for (i : 0 .. SEATS - 1) {
    if
    :: has(set, i) -> term[i] = newest_term; step_down(i)
    :: else
    fi
  }
  leaders = leaders | 1 << self;
  append(votes[best])
}

inline elect() {
  best = last[self];
  survey();
  if
  :: best == last[self] && within(set, voters(best) & counted_by(self) & electors_of(self)) ->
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
  left = left & ~(1 << self);
  last[self] = last[old];
  acks[old] = (acks[old] == 0 -> 0 : acks[old] | 1 << self & counted_by(old));
#ifdef LATE_ACK_IS_COUNTED
  late[old] = late[old] | 1 << self;
  acks[old] = (acks[old] == 0 -> 0 : acks[old] | late[old] & counted_by(old));
#endif
  if
  :: size(acks[old] & voters(last[old])) >= MAJORITY ->
    acks[old] = 0;
    assert(has(history[last[old]], committed) || has(history[committed], last[old]));
    committed = (has(history[committed], last[old]) -> committed : last[old]);
#ifdef REPLACED
    if
    :: committed == last[old] && votes[committed] != ALL && !has(fresh, REPLACED) ->
      fresh = 1 << REPLACED;
      wipe(REPLACED)
    :: else
    fi
#endif
  :: else
  fi
}

/* Who of `set` holds the pledge of `who`, and who vouches for it. */
inline ask_the_circle(who) {
  holders = 0;
  vouchers = 0;
  for (i : 0 .. 2) {
    if
    :: who < PLEDGERS && has(set, i) && copy(who, i).is_made ->
      holders = holders | 1 << i;
      fits = !has(gated, i);
#ifndef POSITION_IS_NOT_COVERED
      fits = fits && !is_further(copy(who, i).since, last[i]);
#endif
#ifndef TERM_IS_NOT_COVERED
      fits = fits && term[i] >= copy(who, i).in_term;
#endif
      vouchers = vouchers | fits << i
    :: else
    fi
  }
}

inline take_up_the_pledge() {
#ifndef PLEDGE_IS_NOT_INHERITED
  bound = bound | 1 << self;
#endif
  for (i : 0 .. 2) {
    if
    :: size(holders) == 2 && has(holders, i) && has(bound, self) ->
      pledging = pledging | 1 << self;
      write(self, self, true,
            (is_further(copy(self, i).since, copy(self, self).since) -> copy(self, i).since
                                                                      : copy(self, self).since),
            (copy(self, i).in_term > copy(self, self).in_term -> copy(self, i).in_term : copy(self, self).in_term))
    :: else
    fi
  }
}

inline admit() {
  gated = gated & ~(1 << self);
  last[self] = best;
#ifdef TERM_IS_NOT_ADOPTED
  term[self] = term_of[best];
#else
  term[self] = highest;
#endif
#ifndef LEAVING_IS_NOT_PASSED_ON
  left = left | (beyond != 0) << self;
#endif
  if
  :: holders != 0 && within(set & CIRCLE, holders | 1 << self) -> take_up_the_pledge()
  :: else
  fi
}

#ifdef ONE_HOLDER_IS_ENOUGH
#define HOLDERS 1
#else
#define HOLDERS 2
#endif

#if defined(ANYBODY_MAY_BE_SILENT)
#define SPEAKERS 0
#elif defined(ONE_SPEAKS_FOR_THE_SILENT)
#define SPEAKERS 1
#else
#define SPEAKERS 2
#endif

/* `self` has heard `set`. Its own disk, or that of another gated replica, ends with entry `old`. */
inline pass_gate() {
  best = old;
  survey();
  absent = (has(set, 0) -> (has(set, 1) -> 2 : 1) : 0);
  ask_the_circle(absent);
  is_spoken_for = !has(CIRCLE, self) && set == (ALL & ~(1 << absent)) && size(vouchers) >= SPEAKERS;
  ask_the_circle(self);
  /* A majority of peers that are past the gate, and have left their term or include its leader. */
#ifdef TERM_NEED_NOT_BE_LEFT
  beyond = set & ~gated;
#endif
  fits = size(beyond & voters(best)) >= MAJORITY;
  for (i : 0 .. SEATS - 1) {
    fits = fits || (has(set & leaders, i) && term[i] == highest &&
                    size(set & ~gated & voters(last[i])) >= MAJORITY)
  }
  if
  :: set == ALL || is_spoken_for || fits || (set == CIRCLE && size(vouchers) >= HOLDERS) ->
#ifdef NOBODY_IS_EVER_SKIPPED
    assert(size(set) > MAJORITY);
#endif
    admit()
  :: else
  fi
}

inline deal_with_pledge() {
  select (old : 0 .. 2);
  if
  :: old == self && !has(bound | gated, self) ->
    bound = bound | 1 << self;
    pledging = pledging | 1 << self;
    write(self, self, true, last[self], term[self])
  :: old != self && has(pledging, self) ->
    write(self, old, true, copy(self, self).since, copy(self, self).in_term)
  :: old != self && has(bound, self) ->
#ifndef RELEASES_ITSELF
    write(self, old, false, 0, 0);
#endif
    write(self, self, false, 0, 0);
    set_free(self)
  :: else
  fi
}

inline make_entry() {
  if
  :: append(votes[last[self]])
#ifdef REPLACED
  :: self != REPLACED && votes[last[self]] == ALL && fresh == 0 -> append(ALL & ~(1 << REPLACED))
  :: votes[last[self]] != ALL && fresh != 0 && !has(gated, REPLACED) -> append(ALL)
#endif
  fi
}

init {
  /* The first leader is a pledger, a holder, or outside the circle. */
  atomic {
    history[0] = 1;
    votes[0] = ALL;
    if
    :: leaders = 1
    :: leaders = 4
    :: leaders = 8
    fi
  }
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
      :: !has(gated, self) && size(gated & ~(votes[committed] == ALL -> 0 : fresh)) < 2 ->
        d_step { wipe(self); skip }
      :: !has(gated, self) ->
        select (old : 0 .. SEATS - 1);
        if
        :: old != self && has(leaders, old) && term[old] >= term[self] + has(left, self) && may_follow(self, old) ->
          d_step { follow() }
        :: LEAVING && gated != 0 && term[old] >= term[self] ->
          d_step { step_down(self); term[self] = term[old]; left = left | 1 << self }
        :: COPYING && !has(leaders, self) && !has(gated, old) && may_follow(self, old) && may_copy(self, old) ->
          d_step {
            left = left & ~((term_of[last[old]] > term[self]) << self);
            term[self] = (term_of[last[old]] > term[self] -> term_of[last[old]] : term[self]);
            last[self] = last[old]
          }
        :: else
        fi
      :: !has(gated | leaders, self) ->
        select (set : 0 .. ALL);
        if
        :: has(set, self) && (set & gated) == 0 && size(set) == MAJORITY -> d_step { elect() }
        :: else
        fi
      :: self < PLEDGERS -> deal_with_pledge()
      :: made - elections < APPENDS && has(leaders, self) && acks[self] == 0 -> make_entry()
      fi;
      self = 0; set = 0; old = 0
    }
  od
}
