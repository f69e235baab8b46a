/*
 * A unique build is validated beside its lane, while writes go on (internal/shard/index/unique/validate.go).
 *
 * Two records may each hold each of two values. The index shard begins in any state that a build can leave: a value may
 * have two entries, or an entry and another record's claim. From then on it grants a claim only if the value has no
 * other holder. A claim commits or is dropped, and each change reaches the shard some time after its commit.
 *
 * A step of the walk looks at the claims on the lane, and later at the entries, in a snapshot. It ends after any value.
 * Once the walk has ended without a duplicate, no two records may ever share a value.
 * Each -DNO_* removes one rule, and must fail.
 */
#define VALUES 2
#define BOTH 3

/* Each is a set of records, by value. */
byte has[VALUES];     /* at the base shards */
byte entries[VALUES], claim[VALUES];
byte stored[VALUES];  /* the entries as the lane last gave them to the engine */
bool ready;

#define holders(v) (entries[v] | claim[v])
#define contested(v) (claim[v] && holders(v) == BOTH)
#ifdef NO_COVERAGE
#define grantable(v, me) (!claim[v])
#else
#define grantable(v, me) (!claim[v] && !(entries[v] & ~me))
#endif

proctype record(byte v, me) {
  bool committed;  /* its claim has */
  do
  :: d_step { !(has[v] & me) && grantable(v, me) -> claim[v] = me }
  :: d_step { claim[v] == me && !committed -> claim[v] = 0 }
  :: d_step { claim[v] == me && !committed ->
       has[v] = has[v] | me; committed = true;
       assert(!ready || has[v] != BOTH) }
  :: d_step { committed -> entries[v] = entries[v] | me; claim[v] = 0; committed = false }
  :: d_step { has[v] & me -> has[v] = has[v] & ~me }
  :: d_step { entries[v] & me & ~has[v] -> entries[v] = entries[v] & ~me }
  :: d_step { stored[0] = entries[0]; stored[1] = entries[1] }
  od
}

byte from, first, last;
bool suspect[VALUES];

inline lookAtClaims() { first = (from == 0 && contested(0) -> 0 : (contested(1) -> 1 : VALUES)) }

proctype walk() {
  do
  :: from < VALUES ->
     d_step {
       lookAtClaims();
#ifndef NO_FRESH_SNAPSHOT
       stored[0] = entries[0]; stored[1] = entries[1]
#endif
     };
     d_step { suspect[0] = stored[0] == BOTH; suspect[1] = stored[1] == BOTH };
#ifdef NO_CLAIMS_FIRST
     lookAtClaims();
#endif
     atomic {
       if
       :: last = from
#ifdef NO_STOP_AT_CLAIM
       :: last = VALUES - 1
#else
       :: first > from -> last = VALUES - 1
#endif
       fi;
#ifndef NO_CLAIMS_AS_SUSPECTS
       if
       :: first <= last -> suspect[first] = true
       :: else
       fi
#endif
     };
     /* A suspect is examined until it has one holder. If it keeps two, the build fails, and the walk ends here. */
     do
     :: from <= last -> !suspect[from] || holders(from) != BOTH; from++
     :: else -> break
     od
  :: else -> break
  od;
  ready = true;
  assert(has[0] != BOTH && has[1] != BOTH)
}

inline begin(v) {
  select (last : 0 .. BOTH); entries[v] = last; stored[v] = last; has[v] = last;
  select (last : 0 .. 2); claim[v] = last; has[v] = has[v] & ~last;
  run record(v, 1); run record(v, 2)
}

init { atomic { begin(0); begin(1); last = 0; run walk() } }
