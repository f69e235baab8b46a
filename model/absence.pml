/*
 * A node that was long absent (internal/replication/absence, host/filter.go, replica/absence.go, frontend/giveup.go).
 *
 * One shard has N voters. Their nodes stop, pause, reboot and return, and an operator gives up some that are off. The rest go on
 * without those. No majority of the old group may then commit a write that the survivors will lack.
 *
 * Time is only "has been off for long" or not. Any message may be lost, so every step is optional, and no link needs a state.
 * A step that asks and is answered is atomic, but for the catalog's answer, which may wait in the socket of a paused node.
 * Among five even that is atomic, and every stop is long, or the search would take hours.
 *
 * -DCATALOG   the shard is the catalog. Its survivors get the give-up directly, and nobody confirms a node.
 * -DACCUSER   a stale replica gives way to any node that runs without an absence, so none of those may be given up.
 * -DDEMOTED   the last replica is demoted, so that a reboot does not ask it.
 *
 * Each -DNO_* removes one rule, and must fail. So must -DBY_PARTNER and -DBY_MEMBERS, two cheaper ways to end an absence.
 */
#ifndef N
#define N 3
#endif
#define ALL ((1 << N) - 1)
#ifdef DEMOTED
#define VOTING (ALL >> 1)
#else
#define VOTING ALL
#endif
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define within(a, b) (((a) & ~(b)) == 0)

/* Each is a set of nodes. */
byte off, longOff;
byte absent;      /* has an absence that has not ended */
byte heardAll;    /* every other member has answered it since */
byte answered;    /* the catalog's answer that it is not given up is on its way */
byte lost;        /* given up */
byte knows;       /* has the give-up in its crash vector */
bool wentOn;      /* the survivors have chosen the log that they go on from */

inline pick(s) { s = 1; do :: s < ALL -> s++ :: break od }
inline pickOne(s) { s = 1; do :: s < 1 << (N - 1) -> s = s << 1 :: break od }

inline beginAbsence() {
  absent = absent | me; heardAll = heardAll & ~me;
#ifndef NO_FRESH_ANSWER
  answered = answered & ~me
#endif
}

init {
  byte me, set;
  do
  :: atomic {
    pickOne(me);
    if
#if N < 5
    :: off = off | me
#endif
    :: off = off | me; longOff = longOff | me

    /* The process wakes, or starts and finds its marker. */
    :: off & me ->
#ifndef NO_ABSENCE
       if :: longOff & me -> beginAbsence() :: else fi;
#endif
       off = off & ~me; longOff = longOff & ~me

    /* The machine has rebooted. The restart rule needs all the other voters, or three of four. */
    :: off & me -> pick(set);
       if
       :: within(set, VOTING & ~off) && size(set) >= size(VOTING) - 1 - (size(VOTING) > 3) ->
#ifndef NO_ABSENCE_BY_REBOOT
          beginAbsence();
#endif
          if :: set & knows -> knows = knows | me :: else fi;
          off = off & ~me; longOff = longOff & ~me
       :: else
       fi

    :: lost == 0 -> pick(set);
       if
#ifdef NO_WATCH
       :: within(set, off) && set != ALL && !(set & me) ->
#else
       :: within(set, longOff) && set != ALL && !(set & me) ->
#endif
          lost = set;
#ifdef CATALOG
          knows = me
#endif
       :: else
       fi

    /* The give-up spreads, by views or by crash vectors. */
    :: lost && !(off & me) -> knows = knows | me

    /* Survivors that are too few for a majority as large as before recover, and so hear from every one of them. */
#ifdef NO_ASKING_EVERY_SURVIVOR
    :: lost && 2 * size(knows & ~lost) > size(ALL & ~lost) -> wentOn = true
#else
    :: lost && (within(ALL & ~lost, knows) || 2 * size(knows & ~lost) > N) -> wentOn = true
#endif

#if !defined(CATALOG) && N == 5
    :: !((off | lost) & me) -> absent = absent & ~me
#elif !defined(CATALOG)
    :: !((off | lost) & me) -> answered = answered | me
    :: answered & ~off & me -> absent = absent & ~me; answered = answered & ~me
#endif
#ifdef NO_RECORDING_FIRST
    /* The survivors answer it by a view that does not show the give-up yet. */
    :: wentOn && !(off & me) -> absent = absent & ~me
#endif
#if defined(CATALOG) || defined(BY_MEMBERS)
    :: off == 0 && knows == 0 -> heardAll = heardAll | me
#endif
#ifdef BY_PARTNER
    :: !(off & me) && (ALL & ~(off | absent | knows)) -> absent = absent & ~me
#endif

#ifdef ACCUSER
    :: !((off | absent) & me) -> assert(!(lost & me))
#else
    /* It leads, and commits a write with a set of voters. A leader that was absent counts no follower that was. */
    :: pick(set);
       if
       :: set & me && within(set, VOTING & ~(off | knows)) && 2 * size(set) > size(VOTING) &&
          (!(absent & me) || (set & absent) == me || heardAll & me) ->
          assert(!wentOn && !within(set, lost))
       :: else
       fi
#endif
    fi;
    me = 0; set = 0
  }
  od
}
