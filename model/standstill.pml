/*
 * Reads at a leader that has not committed an entry of its term (docs/design.md, "At a standstill").
 * Raft on three replicas, with two keys. Any step may be delayed for ever, so a follower with a full disk is one that never takes
 * entries. A replica learns of a commit late or never. A round and its read are one step. Each read must give the
 * value that is committed at that moment. Each -DNO_* removes one rule, and must fail.
 */
#define N     3
#define LOG   4
#define TERMS 3
#define EMPTY 2   /* the key of a term's first entry */

typedef Replica { byte term, last, applied; bool leads; byte t[LOG + 1]; byte key[LOG + 1] }
Replica r[N];
byte value[2];    /* by key: the entry that has last written it, of those that are committed */
byte committed;
hidden byte i, got;
hidden byte touched;

#define name(a, n) (r[a].t[n] * 8 + n)
#define asRecent(a, b) (r[a].t[r[a].last] > r[b].t[r[b].last] || r[a].t[r[a].last] == r[b].t[r[b].last] && r[a].last >= r[b].last)
#define max(x, y) (x > y -> x : y)

inline append(a, k) { r[a].last++; r[a].t[r[a].last] = r[a].term; r[a].key[r[a].last] = k }

inline read(a, k) {
  got = 0; touched = 0;
  for (i : 1 .. LOG) {
    if
    :: i <= r[a].last && r[a].key[i] == k ->
       if
#ifdef NO_REFUSAL
       :: true -> got = name(a, i)   /* the undecided entries pass for committed */
#else
       :: i <= r[a].applied -> got = name(a, i)
       :: else -> touched = 1
#endif
       fi
    :: else
    fi
  }
#ifdef NO_UNDECIDED
  touched = 0;
#endif
  assert(touched || got == value[k])
}

proctype pair(byte a, b) {
end:
  do
  :: d_step { max(r[a].term, r[b].term) < TERMS && r[a].last < LOG && asRecent(a, b) ->
       r[a].term = max(r[a].term, r[b].term) + 1; r[b].term = r[a].term; r[a].leads = true; r[b].leads = false; append(a, EMPTY) }
  :: d_step { r[a].leads && r[a].t[r[a].applied] == r[a].term && r[a].last < LOG -> append(a, 0) }
  :: d_step { r[a].leads && r[a].t[r[a].applied] == r[a].term && r[a].last < LOG -> append(a, 1) }
  /* The follower takes the log, and the commit index that the leader had before. */
  :: d_step { r[a].leads && r[a].term >= r[b].term ->
       r[b].term = r[a].term; r[b].leads = false; r[b].last = r[a].last; r[b].applied = max(r[b].applied, r[a].applied);
       for (i : 1 .. LOG) { r[b].t[i] = r[a].t[i]; r[b].key[i] = r[a].key[i] }; skip }
  :: d_step { r[a].leads && r[b].term == r[a].term && r[b].t[r[b].last] == r[a].term && r[b].last > r[a].applied ->
       r[a].applied = r[b].last;
       do
       :: committed < r[a].applied -> committed++;
          if :: r[a].key[committed] != EMPTY -> value[r[a].key[committed]] = name(a, committed) :: else fi
       :: else -> break
       od; skip }
  :: d_step { (r[a].leads
#ifndef NO_ROUND
       && r[b].term <= r[a].term
#endif
       ) -> read(a, 0); read(a, 1) }
  od
}

init {
  atomic { run pair(0, 1); run pair(0, 2); run pair(1, 0); run pair(1, 2); run pair(2, 0); run pair(2, 1) }
}
