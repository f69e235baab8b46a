/*
 * Base shards that copy their parents and take their place (P1). There are two records. Two parents merge
 * into one child, or with -DSPLIT one parent splits into two children.
 *
 * Raft is assumed: a shard is one atomic state, and a change of leaders only loses what is under way. A shard may log
 * any definition that is newer than its own, however old. A parent may be rolled back to a backup until it has given
 * a last answer, and what it loses then does not count as acknowledged. With -DFORGETFUL the catalog may lose its
 * decision to cut over instead. Each -DNO_* removes one rule, and must fail.
 */
#ifdef SPLIT
#define parentOf(k) 0
#define childOf(k)  (k)
#else
#define parentOf(k) (k)
#define childOf(k)  0
#endif
#define WRITES 2

/* What a definition says of the step. */
#define UNLISTED  0
#define LISTED    1
#define CUT_OVER  2
#define CANCELLED 3
#define DROPPING  4
byte says[6];                     /* by version */
byte latest;
bool forgot, dropped;

typedef Row { byte value; byte version; bool result }   /* the result is that of the one request that is retried */

typedef Parent {
  byte version; byte lsn; bool sealed; bool expired;
  bool logging; byte logStart; byte dirty[WRITES + 1]   /* by LSN, the record's number plus one */
}
Parent p[2], backup;
Row old[2], backupRow[2];
bool backedUp, restored, handedOver;
byte forkedAt;
#define timelineOf(s, n) (s == 0 && restored && n > forkedAt)
#define has(s, n, t)     (n <= p[s].lsn && timelineOf(s, n) == t)

/* How far a child has got with one record's parent. */
typedef Progress { bool scanned; byte cursor; byte readAt; bool timeline; bool last; bool expired }
Progress progress[2];
Row new[2];

typedef Child { bool serves; bool dropping; bool deleted; bool expired; byte lsn }
Child c[2];

byte writes, truth[2], tookEffect;
bool attempt; byte attemptVersion; /* a write of record 0 that its parent has evaluated */

#define parentServes(s) (!p[s].sealed && says[p[s].version] != DROPPING)
#define childServes(s)  (c[s].serves && !c[s].dropping && !c[s].deleted)
#define mine(k)         p[parentOf(k)]
#define heir(k)         c[childOf(k)]

inline copyRow(to, from) { to.value = from.value; to.version = from.version; to.result = from.result }
inline copyParent(to, from) {
  to.version = from.version; to.lsn = from.lsn; to.sealed = from.sealed; to.expired = from.expired;
  to.logging = from.logging; to.logStart = from.logStart; to.dirty[1] = from.dirty[1]; to.dirty[2] = from.dirty[2]
}

/* Every write reads its record first, so this checks reads too. The first write of record 0 is the one that is retried. */
inline write(k, row, owner) {
  assert(row.value == truth[k] && !dropped);
  owner.lsn++;
  assert(owner.lsn > row.version);
  writes++; row.value = writes; row.version = owner.lsn; truth[k] = writes;
  if :: k == 0 && !row.result && !owner.expired -> row.result = true; tookEffect++; assert(tookEffect == 1) :: else fi
}

inline writeAtParent(k) {
  write(k, old[k], mine(k));
  if :: mine(k).logging -> mine(k).dirty[mine(k).lsn] = k + 1 :: else fi
}

inline adopt(newer) {
  p[s].version = newer;
  if
  :: says[newer] == LISTED && !p[s].logging && !p[s].sealed -> p[s].logging = true; p[s].logStart = p[s].lsn
  :: says[newer] == CUT_OVER -> p[s].sealed = true
  :: else
  fi;
#ifdef NO_LASTING_SEAL
  p[s].sealed = says[newer] == CUT_OVER
#endif
}

proctype parent(byte s) {
end:
  do
  :: d_step { p[s].version < latest -> adopt(latest) }
  :: d_step { p[s].version + 1 < latest -> adopt(p[s].version + 1) }
  :: d_step { p[s].logging -> p[s].logging = false; p[s].dirty[1] = 0; p[s].dirty[2] = 0; p[s].logStart = 0 }   /* past its bound */
  od
}

active proctype restorer() {
#ifndef FORGETFUL
  d_step { backedUp = true; copyParent(backup, p[0]); copyRow(backupRow[0], old[0]); copyRow(backupRow[1], old[1]) };
end:
  d_step { !handedOver && !dropped ->
    restored = true; copyParent(p[0], backup); forkedAt = p[0].lsn; attempt = false; attemptVersion = 0;
    copyRow(old[0], backupRow[0]); truth[0] = old[0].value; tookEffect = old[0].result || p[0].expired;
#ifdef SPLIT
    copyRow(old[1], backupRow[1]); truth[1] = old[1].value;
#endif
  }
#else
  skip
#endif
}

active proctype client() {
end:
  do
  :: d_step { parentServes(0) && !attempt && writes < WRITES -> attempt = true; attemptVersion = p[0].version }
  :: d_step { attempt ->
       if
#ifdef NO_VERSION_CHECK
       :: writes < WRITES -> writeAtParent(0)
#else
       :: writes < WRITES && attemptVersion == p[0].version -> writeAtParent(0)
#endif
       :: else
       fi;
       attempt = false; attemptVersion = 0 }
  :: d_step { parentServes(parentOf(1)) && writes < WRITES -> writeAtParent(1) }
  :: d_step { old[0].result && !p[0].logging && !p[0].sealed -> old[0].result = false; p[0].expired = true }
  od
}

#define got     progress[k]
#define follows (mine(k).logging && mine(k).logStart <= got.cursor)
#ifdef NO_TIMELINE_CHECK
#define agrees (got.readAt <= mine(k).lsn)
#else
#define agrees has(parentOf(k), got.readAt, got.timeline)
#endif
#ifdef NO_LOG_START_CHECK
#define goesOn (got.scanned && agrees)
#else
#define goesOn (got.scanned && agrees && (follows || mine(k).sealed && got.cursor == mine(k).lsn))
#endif
#ifdef NO_COPY_WITHOUT_LOG
#define exports (mine(k).logging)
#else
#define exports (mine(k).logging || mine(k).sealed)
#endif
#define pulls (!got.last && !heir(k).deleted && says[mine(k).version] != DROPPING && exports)

/*
 * An answer has the row's present value, however little of the dirty log it covers. The child logs it only if its
 * progress is still what it asked with, so an answer that is late, lost or repeated is like a slower child.
 */
inline reply(through, withRow) {
  if :: withRow -> copyRow(new[k], old[k]) :: else fi;
#ifdef NO_RESULTS
  new[k].result = false;
#endif
  got.scanned = true; got.cursor = through;
#ifdef NO_READ_POSITION
  got.readAt = got.cursor;
#else
  got.readAt = mine(k).lsn;
#endif
  got.timeline = timelineOf(parentOf(k), got.readAt);
#ifdef NO_SEAL_BEFORE_LAST
  got.last = says[latest] == CUT_OVER && got.cursor == mine(k).lsn;
#else
  got.last = mine(k).sealed && got.cursor == mine(k).lsn;
#endif
  handedOver = handedOver || got.last;
  /* An expiry takes no LSN, so a parent that is rolled back may undo it unnoticed. */
#ifdef NO_EXPIRY_IN_EVERY_ANSWER
  got.expired = mine(k).expired
#else
  got.expired = got.expired || mine(k).expired
#endif
}

proctype record(byte k) {
end:
  do
  :: d_step { pulls && !goesOn -> reply(mine(k).lsn, true) }   /* starts again */
  :: d_step { pulls && goesOn && got.cursor < mine(k).lsn -> reply(got.cursor + 1, mine(k).dirty[got.cursor + 1] == k + 1) }
  :: d_step { pulls && goesOn && got.cursor == mine(k).lsn -> reply(got.cursor, false) }
  :: d_step { childServes(childOf(k)) && writes <= WRITES -> write(k, new[k], heir(k)) }
  :: childServes(childOf(k)) && (new[k].value != truth[k] || dropped) -> assert(false)   /* a stale read */
  :: parentServes(parentOf(k)) && old[k].value != truth[k] -> assert(false)
  :: heir(k).deleted && mine(k).sealed -> assert(false)                                  /* nobody has the record */
  :: mine(k).sealed && says[mine(k).version] != DROPPING && !got.last && !exports -> assert(false)   /* a child waits for ever */
  od
}

#ifdef SPLIT
#define hasLast(s) (progress[s].last)
#define lastLSN(s) (progress[s].cursor)
#else
#ifdef NO_EVERY_PARENT
#define hasLast(s) (progress[0].last)
#else
#define hasLast(s) (progress[0].last && progress[1].last)
#endif
#ifdef NO_HIGHEST_LSN
#define lastLSN(s) (progress[0].cursor)
#else
#define lastLSN(s) (progress[0].cursor > progress[1].cursor -> progress[0].cursor : progress[1].cursor)
#endif
#endif

proctype child(byte s) {
end:
  do
  :: d_step { !c[s].serves && hasLast(s) ->
       c[s].serves = true; c[s].lsn = lastLSN(s);
#ifndef NO_EXPIRED_IDS
       c[s].expired = progress[s].expired;
#endif
#ifdef NO_LASTING_DROP
       c[s].dropping = false;   /* It takes its parents' definition. */
#endif
     }
  :: d_step { says[latest] == DROPPING -> c[s].dropping = true }
  od
}

inline decide(what) { latest++; says[latest] = what }

#define parents(test)  (test(parentOf(0)) && test(parentOf(1)))
#define children(test) (test(childOf(0)) && test(childOf(1)))
#define unsealed(s)    (!p[s].sealed)
#define loggedLatest(s) (p[s].version == latest)
#define loggedDrop(s)  (c[s].dropping)

active proctype catalog() {
  atomic {
    run parent(0); run child(0); run record(0); run record(1);
#ifdef SPLIT
    run child(1)
#else
    run parent(1)
#endif
  };
end:
  do
  :: d_step { says[latest] == UNLISTED -> decide(LISTED) }
  :: d_step { says[latest] == LISTED && progress[0].scanned && progress[1].scanned && !forgot -> decide(CUT_OVER) }
#ifdef FORGETFUL
  :: d_step { says[latest] == LISTED -> decide(CANCELLED) }
  :: d_step { says[latest] == CUT_OVER && !forgot -> forgot = true; decide(LISTED) }
  :: d_step { (says[latest] == LISTED || says[latest] == CANCELLED) && !parents(unsealed) -> decide(CUT_OVER) }
  :: d_step { (says[latest] == CANCELLED
#ifndef NO_CONFIRMED_CANCEL
       && parents(loggedLatest) && parents(unsealed)
#endif
       ) -> c[0].deleted = true; c[1].deleted = true }
#else
  :: d_step { says[latest] == CUT_OVER -> decide(DROPPING) }
  :: d_step { (says[latest] == DROPPING && children(loggedDrop)
#ifndef NO_DROP_AT_PARENTS
       && parents(loggedLatest)
#endif
       ) -> dropped = true }
#endif
  od
}
