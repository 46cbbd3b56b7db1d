/* When replicas pledge and withdraw, the log goes on (journal/pledges.md). gate.pml checks safety.
 *
 * Five gateways stand in zones of 2 + 2 + 1. A few faults or repairs come at once, and then the
 * gateways do all that they can. At that point:
 *
 * A. Three sound voters that hear each other commit, unless one of them is in the manual's wait.
 * B. If three are all that is left and they hear each other, any of them could restart.
 * C. If one of those three then dies, and the other two boot and are heard, their gates open.
 * D. So does the gate of one that hears two sound voters, and a third whose disk is full.
 *
 * The rules, each of which a name in an #ifdef breaks:
 *
 * 1. A voter is sound if it is past the gate and can store.
 * 2. One pledges if it finds just three sound, and the other two find no more.
 * 3. Each withdraws once it, or one of the others that it hears, finds a fourth sound.
 * 4. Either of the others can release it.
 * 5. The two that hold a pledge answer for its maker at the gates of the rest.
 * 6. Three voters that are past the gate, and elect nobody, leave their term for a gate that asks.
 */

#ifndef FAULTS
#define FAULTS 4
#endif

#define ALL 31
#define has(set, member) ((((set) >> (member)) & 1) == 1)
#define within(part, whole) (((part) & ~(whole)) == 0)
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define zone(number) (3 << 2 * (number) & ALL)

byte faults = 0;
byte links[5] = ALL; /* Each has itself. */
byte down = 0;
byte filled = 0;
byte gated = 0;
byte votes = ALL;
byte circle[5];     /* To which it is bound, or 0. */
byte holders[5];    /* Of its pledge. */
byte withdrawn = 0; /* These are still bound. */
/* By the last that these knew while they heard another of their circle, nobody else could help. */
byte may_wait = 0;
byte survivors = 0; /* The three that were all that was left before the last faults, or 0. */

#define hears(who) (has(down, who) -> 0 : links[who] & ~down)
#define able(who) (hears(who) & votes & ~gated & ~filled)
#ifdef FULL_DISK_IS_SOUND
#define sound(who) (hears(who) & votes & ~gated)
#else
#define sound(who) able(who)
#endif
#define company(who) (circle[who] == 0 -> ALL : circle[who])
#define others(who) (circle[who] & ~(1 << (who)))
#define is_pledging(who) (circle[who] != 0 && !has(withdrawn, who))
#define is_held(who) within(others(who) & hears(who), holders[who])

byte one;
hidden byte i, j, set, seen, agreed, fits, stays, waits, commits, exists, could_restart, stands_in, changed;

#define toggle(word, bits) word = word ^ (bits)

/* It forgets what it holds. Its own pledge is with the others, and binds its next start. */
inline stop(who) {
  gated = gated | 1 << who;
  for (i : 0 .. 4) { holders[i] = holders[i] & ~(1 << who) }
}

inline fault() {
  select (one : 0 .. 4);
  if
  :: one < 3 -> /* The link between two zones fails, or is mended. */
    d_step {
      for (j : 0 .. 4) {
        toggle(links[j], (has(zone(one), j) -> zone((one + 1) % 3)
                                             : (has(zone((one + 1) % 3), j) -> zone(one) : 0)))
      }
      skip
    }
  :: one < 3 -> d_step { down = down | zone(one); stop(2 * one); stop((one == 2 -> 4 : 2 * one + 1)); skip }
  :: d_step { toggle(down, 1 << one); stop(one); skip }
  :: toggle(filled, 1 << one)
  :: votes == ALL && has(down, one) -> toggle(votes, 1 << one) /* Its replacement begins. */
  fi;
  one = 0;
  faults++
}

/* Whether the members of `set` all hear each other, can all store, and are all past the gate. */
inline test_for_majority() {
  fits = size(set) == 3;
  for (j : 0 .. 4) { fits = fits && (!has(set, j) || within(set, able(j))) }
}

/* Whether the gate of `who` would open. The leader's way takes three others that can elect one. */
inline test_gate(who) {
  exists = hears(who) == ALL ||
           (size(holders[who] & able(who)) == 2 && within(holders[who], circle[who]));
#ifndef NOBODY_LEAVES_A_TERM
  exists = exists || size(hears(who) & votes & ~gated & ~(1 << who)) >= 3;
#endif
#ifndef NOBODY_SPEAKS_FOR_THE_SILENT
  for (j : 0 .. 4) {
    exists = exists || ((hears(who) | 1 << j) == ALL && size(holders[j] & able(who) & ~(1 << who)) == 2)
  }
#endif
  for (set : 0 .. ALL) {
    test_for_majority();
    for (j : 0 .. 4) { fits = fits && (!has(set, j) || within(set, company(j))) }
    exists = exists || (fits && !has(set, who) && within(set, hears(who)))
  }
}

inline review(who) {
  seen = sound(who);
  agreed = size(seen) == 3 && has(seen, who);
#ifndef EACH_DECIDES_ALONE
  for (j : 0 .. 4) {
    agreed = agreed && (!has(sound(who), j) || within(sound(j), sound(who)));
    seen = seen | (has(others(who) & hears(who), j) -> sound(j) : 0)
  }
#endif
#ifdef ONLY_AMONG_FIVE_VOTERS
  agreed = agreed && votes == ALL;
  seen = seen | (votes == ALL -> 0 : ALL);
#endif
  /* A replica that has restarted knows its pledge only from those that hold it. */
  stays = within(seen, circle[who]) && (!has(gated, who) || is_held(who));
#ifdef BOTH_MUST_RELEASE
  fits = within(others(who), hears(who));
#else
  fits = (others(who) & hears(who)) != 0;
#endif
  if
  :: circle[who] == 0 && agreed -> circle[who] = sound(who); changed = true
  :: is_pledging(who) && !stays -> toggle(withdrawn, 1 << who); changed = true
  :: has(withdrawn, who) && fits ->
    toggle(withdrawn, 1 << who); circle[who] = 0; holders[who] = 0; changed = true
  :: is_pledging(who) && stays && !is_held(who) ->
    holders[who] = holders[who] | others(who) & hears(who); changed = true
  :: else
  fi
}

inline settle() {
  changed = true;
  do
  :: changed ->
    changed = false;
    for (one : 0 .. 4) {
      test_gate(one);
      if
      :: has(gated & ~down, one) && exists ->
        toggle(gated, 1 << one); votes = votes | 1 << one; changed = true
      :: else
      fi;
      if
      :: !has(down, one) -> review(one)
      :: else
      fi
    }
  :: else -> break
  od;
  one = 0
}

inline note_who_may_wait() {
  for (i : 0 .. 4) {
    seen = able(i);
    for (j : 0 .. 4) { seen = seen | (has(others(i) & hears(i), j) -> able(j) : 0) }
    fits = ((others(i) & hears(i)) != 0 -> within(seen, circle[i]) : has(may_wait, i));
    may_wait = may_wait & ~(1 << i) | (circle[i] != 0 && fits) << i
  }
}

inline check() {
  exists = false;
  commits = false;
  for (set : 0 .. ALL) {
    test_for_majority();
    waits = false;
    agreed = fits;
    for (j : 0 .. 4) {
      waits = waits || (has(set & may_wait, j) && (others(j) & hears(j)) == 0);
      agreed = agreed && (!has(set, j) || within(set, company(j)))
    }
#ifdef NOBODY_EVER_WAITS
    waits = false;
#endif
    exists = exists || (fits && !waits);
    commits = commits || agreed
  }
  assert(commits || !exists);

  stands_in = true;
  for (one : 0 .. 4) {
    stands_in = stands_in && !(has(gated & ~survivors, one) && size(survivors & down) == 1 &&
                               size(hears(one)) == 4 && size(survivors & able(one)) == 2);
    stands_in = stands_in && !(has(gated, one) && size(able(one)) == 2 &&
                               (hears(one) & votes & ~gated & filled) != 0)
  }
  assert(stands_in);

  survivors = 0;
  for (one : 0 .. 4) {
    agreed = size(able(one)) == 3 && has(able(one), one);
    for (j : 0 .. 4) {
      agreed = agreed && (!has(able(one), j) || (able(j) == able(one) && within(able(one), company(j))))
    }
    survivors = (agreed -> able(one) : survivors);
    test_gate(one);
    could_restart = exists;
    assert(could_restart || !agreed)
  }
  one = 0
}

init {
  do
  :: atomic {
      faults < FAULTS;
      fault();
      do
      :: faults < FAULTS -> fault()
      :: break
      od;
      skip;
      d_step { settle(); note_who_may_wait(); check(); skip }
    }
  :: faults == FAULTS -> break
  od
}
