/*
 * A give-up that the catalog has lost (internal/replication/rejoin/unwitnessed.go and giveup.go).
 *
 * The survivor is a disk of an abandoned history, in which the former was given up. The former took writes in the live history, which may
 * have moved it away since. The successor is empty, and passes on any vector. All three have rebooted.
 * If the former's node has nothing, the shard rightly goes on from the survivor. A backup of the former may still turn up afterwards.
 *
 * Nobody who hears the give-up can take it back, so the survivor must not be heard at all. If its view has the give-up, that shows
 * a fork, and its frames are fenced. If its view lacks it, the copy is torn, and is shelved at the start (replica/copied.go).
 * The survivor's own steps are checked without those two rules, since the catalog's replicas have neither.
 *
 * Versions are only "the view has passed the give-up" or not. Histories are only "the survivor is stale to the former".
 *
 * Each -DNO_* removes one rule, and must fail.
 */
bool moved, marked, passed;   /* the catalog's plan */
bool hasWrites;               /* the former's node */
bool answered, emptied, leads, wentOn;   /* the survivor */
bool fenced, shelved;         /* the survivor, at its start */
bool told;                    /* the successor has the give-up */

#ifdef NO_MARK_ON_REMOVAL
#define writtenOff(p) (!(p) || marked || moved)
#else
#define writtenOff(p) (!(p) || marked)
#endif

#ifdef NO_DOUBT_OF_HEARSAY
#define trustsPlan true
#else
#define trustsPlan passed
#endif
init {
  atomic {
    if :: moved = true :: skip fi;
    if :: passed = true :: skip fi;
    if :: hasWrites = true :: skip fi;
    if
    :: fenced = true
#ifdef NO_SHELVING
    :: skip
#else
    :: shelved = true
#endif
    fi
  }
  do
  /* The survivor reports its version, and an era begins beyond it. */
  :: passed = true

  /* It asks the former's node, unless that is written off. */
  :: d_step { !emptied && !leads && !writtenOff(passed) ->
       if :: hasWrites -> assert(!wentOn); emptied = true :: else -> answered = true fi }

  :: d_step { !emptied && !leads && (writtenOff(passed) || answered) && trustsPlan -> assert(wentOn || !hasWrites); leads = true }

  /* The leader's report reaches the catalog. Only then does the former's backup return, beside another reboot. */
  :: d_step { leads && !wentOn -> wentOn = true;
#ifdef NO_MARKING_AGAIN
       marked = !moved
#else
       marked = true
#endif
     }
  :: d_step { wentOn -> hasWrites = true; leads = false; answered = false }

  :: d_step { !emptied && !told && !fenced && !shelved -> told = true }

  /* The successor and the former meet. The give-up may have come by a replica that cannot say from whom it has it, so the former takes it and is shelved. */
  :: d_step { told && hasWrites -> assert(wentOn) }
  od
}
