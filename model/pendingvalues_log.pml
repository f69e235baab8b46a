/*
 * A replica reports pending values past definitions that it has logged, and not applied (ListPending in internal/shard/base).
 *
 * pendingvalues.pml takes for granted that a replica which reports pending values names every value that its log may have led to. This
 * model checks that, for any log of five commands, of which any number are applied. A definition may add the build,
 * remove it for good, or give the shard's records to a child. One that is older than the last is ignored when applied.
 * A commit has a mutation for the index only while the shard knows the build. A value from before the build is not at
 * stake, since the build's scan brings it.
 *
 * The replica must also report pending values whenever it would have, had it applied the whole log, and if the build has yet to begin.
 * Each -DNO_* removes one rule, and must fail.
 */
mtype = { takes, adds, removes, repeats, seals, olderWithBuild, olderWithout };

/* What the shard would be if it had applied the whole log. */
bool began, building, sealed;
bool atStake;  /* the value may have been taken since the build began, here or at a child */

/* What the replica makes of its state and of the commands after that. */
bool knowsBuild, named, silent;
bool childrenAsked;  /* they then name what was taken there */

/* The asker may know a later version than the log's, in which the build is under way, unless the log has removed it. */
#define laterVersionBuilds (!began || building)

inline apply() {
  if
  :: command == takes -> atStake = atStake || began
  :: command == adds -> began = true; building = true
  :: command == removes -> building = false
  :: command == seals -> sealed = true; atStake = atStake || !childrenAsked
  :: else
  fi
}

inline read() {
#ifdef NO_READING_ON
  silent = silent || command != takes;
#endif
  if
  :: command == adds -> knowsBuild = true
#ifndef NO_REMOVAL_CHECK
  :: command == removes -> silent = true
#endif
#ifndef NO_RANGE_CHECK
  :: command == seals -> silent = silent || !childrenAsked
#endif
#ifdef NO_VERSION_CHECK
  :: command == olderWithBuild -> knowsBuild = true
#endif
  :: else
  fi
}

init {
  mtype command;
  byte length, applied;
  select (applied : 0 .. 5);
  if
  :: childrenAsked = true
  :: skip
  fi;
  do
  :: length < 5 ->
     if
     :: !sealed -> command = takes
     :: !began -> command = adds
     :: building -> command = removes
     :: command = repeats
     :: command = seals
     :: began -> command = olderWithBuild
     :: command = olderWithout
     fi;
     length++;
     apply();
     named = named || command == takes && building;
     if
     :: length <= applied -> knowsBuild = building; silent = sealed && !childrenAsked; named = named && building
     :: else -> read()
     fi;
#ifdef NO_BUILD_CHECK
     knowsBuild = true;
#endif
     if
     :: (knowsBuild || laterVersionBuilds) && !silent -> assert(named || !atStake)
     :: else -> assert(began && !building || sealed && !childrenAsked)
     fi
  :: else -> break
  od
}
