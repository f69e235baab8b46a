/*
 * A spare stands in for a fingerprint that is lost (internal/storage/fingerprint/spare.go).
 *
 * The node runs, with either program until its store has data format 5. Its files are backed up and put back in place,
 * and either mark is damaged. A directory that the node trusts has every write, and one damaged mark costs no trust.
 *
 *   -DNO_FORMAT     the spare counts in a store that the old program may have written;
 *   -DNO_RENEWAL    the spare is made only once.
 */
#define STEPS 9
#define DAMAGED 255

typedef Files { byte mark, spare, writes; bool format5 } /* A mark holds the identity that it records, or 0 if it is absent. */

Files dir, backup;
byte markIs = 1, spareIs, step = 1, confirmed;
bool restored;

#ifdef NO_FORMAT
#define spareCounts true
#else
#define spareCounts dir.format5
#endif
#ifdef NO_RENEWAL
#define renewsSpare (spareIs == 0 || dir.spare != spareIs)
#else
#define renewsSpare true
#endif
#define trusted (dir.mark == markIs || dir.mark == DAMAGED && spareCounts && dir.spare == spareIs && spareIs != 0)

inline copy(to, from) {
  to.mark = from.mark; to.writes = from.writes; to.format5 = from.format5;
  to.spare = (from.spare != 0 -> from.spare : to.spare)
}

inline serve() { markIs = step; dir.mark = step; confirmed++; dir.writes = confirmed; restored = false }

inline serveWithSpare() {
  serve();
  if
  :: renewsSpare -> spareIs = step; dir.spare = step
  :: else
  fi
}

active proctype node() {
  dir.mark = 1;
  do
  :: atomic {
       step <= STEPS -> step++;
       if
       :: trusted && !dir.format5 -> serve()
       :: trusted -> serveWithSpare()
       :: trusted -> serveWithSpare(); dir.format5 = true
       :: backup.spare = 0; copy(backup, dir)
       :: backup.mark != 0 -> copy(dir, backup); restored = true
       :: dir.mark = DAMAGED
       :: dir.spare != 0 -> dir.spare = DAMAGED
       fi;
       assert(!trusted || dir.writes == confirmed);
       assert(trusted || restored || !dir.format5 || dir.spare == DAMAGED)
     }
  :: step > STEPS -> break
  od
}
