/*
 * The steps of docs/standby.md between two clusters, each with its place for backups. Two operators run `demote` and `promote`
 * on either side in any order, and a command may die between any two steps. Supervisors keep both `backup --follow` and both
 * `restore --follow` running, the latter with whatever consent they were last given. A cluster's data is a set of writes.
 *
 *   - A promotion that claims every write has them, and the other side takes none from then on.
 *   - A follower drops no write without consent to that very demotion, and never one that the other cluster has too.
 *   - A backup demotes its cluster only beside a successor, and does so at its next round.
 *
 * With -DREAD_ONLY a standby may be unable to write to the backup, and only the second holds. Each -DNO_* removes one rule, and must fail.
 */
#ifndef COMMANDS
#define COMMANDS 5
#endif
#define WRITES 2

mtype = { PRIMARY, DEMOTED, FOLLOWING };

/* The catalogs. Time moves on with each change of a role. A cut is dated just after the last of those. */
mtype role[2];
byte epoch[2], since[2], has[2], tookCut[2], tookDemoted[2], promotedAt[2];
bool placed[2], saved[2];
/* The manifests. */
byte through[2], data[2], demoted[2], callOffs[2], promotedCut[2], promotedDemoted[2];
bool halted[2], successor[2];

byte consent[2];   /* the demotion that the supervised follower's --replace was given for */
byte now = 2, writes, commands;
bool overruled;    /* a promotion was unplanned or not noted, or an operator has taken one back */

#define RETURNED(c) (tookCut[c] != promotedCut[c] || tookDemoted[c] != promotedDemoted[c])

inline cut(c) {
  through[c] = now + 1; data[c] = has[c];
#ifndef NO_NOTE_OF_A_STOP
  halted[c] = role[c] == DEMOTED;
#endif
  if :: demoted[c] != since[c] -> demoted[c] = 0 :: else fi;
  if :: RETURNED(c) -> promotedCut[c] = tookCut[c]; promotedDemoted[c] = tookDemoted[c]; successor[c] = false :: else fi
}

inline stop_writes(c) {
  now = now + 2; role[c] = DEMOTED; since[c] = now; saved[c] = false; placed[c] = false
}

proctype application() {
end:
  do
  :: d_step { writes < WRITES && role[0] == PRIMARY -> has[0] = has[0] | 1 << writes; writes++ }
  :: d_step { writes < WRITES && role[1] == PRIMARY -> has[1] = has[1] | 1 << writes; writes++ }
  :: assert(overruled || role[0] != PRIMARY || role[1] != PRIMARY)
  od
}

proctype supervisor(bit c) {
  bool tookOver;
end:
  do
  /* backup --follow */
  :: d_step { role[c] != FOLLOWING && demoted[c] != since[c] && demoted[c] -> demoted[c] = 0 }
  :: d_step {
       role[c] != FOLLOWING ->
#ifndef NO_HEEDING
       if :: role[c] == PRIMARY && successor[c] && !RETURNED(c) -> stop_writes(c); placed[c] = true; epoch[c]++ :: else fi;
#endif
       cut(c);
       assert(role[c] != PRIMARY || !successor[c])
     }
  /* restore --follow */
  :: d_step { role[c] == FOLLOWING -> has[c] = data[1 - c] }
  :: atomic {
       role[c] == DEMOTED && saved[c] && through[1 - c] ->
#ifndef NO_TIME_OF_PROMOTION
       tookOver = promotedCut[1 - c] > promotedAt[c];
#else
       tookOver = promotedCut[1 - c] > tookCut[c];
#endif
       if
       :: promotedCut[1 - c] && promotedDemoted[1 - c] == since[c] -> assert((has[c] & ~data[1 - c]) == 0)
       :: else ->
          if
#ifndef NO_REFUSAL_OF_STALE_BACKUPS
          :: through[1 - c] <= tookCut[c] || halted[1 - c] || demoted[1 - c] || successor[1 - c] ||
             !tookOver && through[1 - c] <= since[c] -> goto refused
#endif
          :: else
          fi;
          if
          :: consent[c] = since[c]   /* the operator gives the ID that a refusal has printed */
          :: skip
          fi;
          if
#ifdef NO_NAMED_CONSENT
          :: consent[c] -> assert(consent[c] == since[c])
#else
          :: consent[c] == since[c]
#endif
          :: else -> goto refused
          fi;
          assert((has[c] & has[1 - c] & ~data[1 - c]) == 0)
       fi;
       role[c] = FOLLOWING; epoch[c]++; since[c] = 0; has[c] = data[1 - c];
refused:
       tookOver = false
     }
  od
}

proctype operator() {
  bit c;
  byte e, seen, claim, at;
end:
  do
  :: atomic { commands < COMMANDS -> commands++; if :: c = 0 :: c = 1 fi };
     if
     /* demote */
     :: d_step { role[c] != FOLLOWING -> seen = callOffs[c] };
        d_step {
          if
          :: role[c] == PRIMARY -> stop_writes(c); epoch[c]++
#ifndef NO_EPOCH_OF_A_REPEAT
          :: role[c] == DEMOTED -> epoch[c]++
#endif
          :: else
          fi;
#ifndef NO_PLACE_FIRST
          placed[c] = true;
#endif
          e = epoch[c]; claim = since[c]
        };
        if
        :: d_step {
#ifndef NO_COUNT_OF_CALL_OFFS
             callOffs[c] == seen &&
#endif
             role[c] == DEMOTED && since[c] == claim -> cut(c); demoted[c] = claim
           };
           if :: d_step { epoch[c] == e -> saved[c] = true; placed[c] = true } :: skip fi
#ifndef READ_ONLY
        :: d_step { role[c] == DEMOTED && epoch[c] == e -> saved[c] = true }   /* It goes to a place that nobody follows. */
#endif
        :: skip
        fi
     /* promote, on a demoted cluster */
     :: d_step { role[c] == DEMOTED -> e = epoch[c]; seen = placed[c] };
        if
        :: atomic {
             seen ->
             if
#ifndef NO_REFUSAL_BESIDE_A_SUCCESSOR
             :: successor[c] && !RETURNED(c) -> if :: overruled = true; successor[c] = false :: e = 255 fi
#endif
             :: else
             fi;
             if :: e != 255 -> demoted[c] = 0; callOffs[c]++ :: else fi
           }
        :: !seen
        fi;
        if :: d_step { epoch[c] == e -> role[c] = PRIMARY; epoch[c]++; since[c] = 0; now = now + 2; promotedAt[c] = now } :: skip fi
     /* promote, on a standby */
     :: d_step { role[c] == FOLLOWING -> epoch[c]++; e = epoch[c]; at = through[1 - c]; seen = data[1 - c]; claim = demoted[1 - c] };
        if
        :: d_step {
#ifndef NO_SECOND_LOOK
             !claim || demoted[1 - c] == claim ->
#endif
             successor[1 - c] = true
           }
#ifdef READ_ONLY
        :: d_step { !claim || demoted[1 - c] == claim -> overruled = true }
#endif
        :: e = 255
        fi;
        if
        :: d_step {
             epoch[c] == e -> role[c] = PRIMARY; epoch[c]++; has[c] = seen; tookCut[c] = at; tookDemoted[c] = claim;
             now = now + 2; promotedAt[c] = now;
             overruled = overruled || !claim;
             assert(overruled || has[c] == has[1 - c])
           }
        :: skip
        fi
     fi;
     d_step { c = 0; e = 0; seen = 0; claim = 0; at = 0 }
  od
}

init {
  atomic {
    role[0] = PRIMARY; role[1] = FOLLOWING; through[0] = 1;
    run application(); run supervisor(0); run supervisor(1); run operator();
#ifndef ONE_OPERATOR
    run operator()
#endif
  }
}
