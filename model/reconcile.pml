/*
 * A base shard is restored, and its unique index is not (docs/design.md, section 4). One record, and one value.
 * A get and then a login must agree on whether the record has the value, however late the index hears of the restore.
 *
 * Nothing is written after the restore. An index shard is one actor, which is what the barrier of its answer gives.
 * Each -DNO_* removes one rule, and must fail.
 */
bool has;                         /* the restored record has the value */
bool entry, leased;               /* what the index has of it, with no claim left */
bool ahead;                       /* the index has a change that is lost */
bool lost, hasEra;                /* what it has logged since */

bool restored, agreed, leasesOver;
bool logged;                      /* that the reconciliation is still to do */
bool reconciling;                 /* the present leader's */

active proctype restore() {
  atomic {
    if :: has = true :: skip fi;
    if
    :: entry = has                           /* a power cut */
    :: entry = !has; ahead = true            /* the value was taken or let go after the backup */
    :: has -> entry = false                  /* the backup holds a commit that the lost history abandoned, and whose claim it ended */
    fi;
    if :: leased = true :: skip fi;
#ifndef NO_LOGGING
    logged = true;
#endif
    reconciling = true; restored = true
  }
}

active proctype index() {
  restored;
end:
  do
  :: d_step { ahead -> lost = true }
  :: d_step { !ahead -> entry = has; hasEra = true }
  :: d_step { leased -> leased = false }
  od
}

#if defined(NO_COMPARING)
#define agrees (lost || hasEra || ahead)
#elif defined(NO_CATCHING_UP)
#define agrees (lost || !ahead)
#else
#define agrees (lost || !ahead && hasEra)
#endif

active proctype leader() {
  restored;
end:
  do
  :: d_step { reconciling && agrees -> agreed = true }
  :: d_step { !leased -> leasesOver = true }
  :: d_step { reconciling && agreed -> reconciling = false }
  :: d_step { !reconciling && agreed -> logged = false }
  :: d_step { reconciling = logged; agreed = false; leasesOver = false }   /* an election */
  od
}

#ifdef NO_HOLDING
#define holding false
#else
#define holding (reconciling && !agreed && !leasesOver)
#endif
#ifdef NO_WITHHOLDING
#define withheld false
#else
#define withheld (reconciling && !agreed && has)
#endif

active proctype client() {
  bool found;
  restored && !holding && !withheld;          /* the get */
  d_step { !lost -> found = entry && (leased || has) };   /* An entry without a lease is checked at the base shard. */
  assert(found == has)
}
