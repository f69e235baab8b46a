/*
 * A walk by cursor (internal/shard/moves, internal/shard/index/query/walk.go).
 *
 * One record matches throughout, and its base shard moves it among three places. A walk reads one place with each page.
 * The index's leader shows a move before it has logged it, and its successor has only what was logged. A page may
 * check the entry at the base shard, and so see a move that the index has yet to hear of. The index forgets its oldest
 * moves, and a rebuild begins with none. A walk that reaches its end must have had the record exactly once.
 *
 * Under -DSTILL the record never moves, and then no walk may fail. Each -DNO_* removes one rule, and must fail.
 */
#ifndef MOVES
#define MOVES 3
#endif
#define PLACES 3
#define max(a, b) ((a) > (b) -> (a) : (b))

byte place[MOVES + 1];          /* by the record's version */
byte version, visible, logged;  /* logged <= visible <= version */
byte born;                      /* the version at which this build began to record moves */
byte forgotten;                 /* it no longer has the moves up to this version */
byte seed;                      /* 0 if no move came before the build */
byte builds;

/* The move that makes version v is the build's (v - born)th. The gap g lies just below place g. */
#define crosses(a, b, g) (((a) < (g)) != ((b) < (g)))

active proctype cluster() {
  do
#ifndef STILL
  :: atomic { version < MOVES -> version++;
       if :: place[version] = (place[version - 1] + 1) % PLACES :: place[version] = (place[version - 1] + 2) % PLACES fi }
#endif
  :: d_step { visible < version -> visible++ }
  :: d_step { logged < visible -> logged++ }
  :: d_step { logged < visible -> visible = logged }   /* a failover */
  :: d_step { forgotten < logged -> forgotten++ }
  :: d_step { builds < 2 -> builds++; born = version; visible = version; logged = version; forgotten = version;
#ifndef NO_SEED
       seed = (version > 0 -> builds : 0)
#endif
     }
  od
}

proctype walk() {
  byte page, rows, v;
  byte count, cursorSeed; bool ended;   /* the cursor */
  byte began, build, entry, row; bool fails;

  for (page : 0 .. PLACES - 1) {
    d_step { began = visible; build = builds; entry = place[visible]; row = entry }
    /* A page may read, and check, any entry beyond its cursor. */
    if
    :: d_step { entry >= page -> row = place[version] }
    :: true
    fi;
    atomic {
      build == builds && visible >= began;   /* Otherwise the call fails, and is made again. */
      fails = ended || cursorSeed != seed;
#ifndef NO_FLUSH
      fails = fails || born + count > logged;
#endif
#ifndef NO_REFUSAL_OF_THE_FORGOTTEN
      fails = fails || born + count < forgotten;
#endif
#ifdef NO_UNLOGGED_MOVES
#define known logged
#else
#define known visible
#endif
      for (v : max(born + count, forgotten) + 1 .. known) {
#ifdef NO_BOTH_DIRECTIONS
        fails = fails || place[v - 1] >= page && place[v] < page
#else
        fails = fails || crosses(place[v - 1], place[v], page)
#endif
      }
#ifndef NO_CHECKED_MOVE_AT_START
      fails = fails || crosses(entry, row, page);
#endif
      fails = fails && page > 0;
#ifdef STILL
      assert(!fails);
#endif
      !fails;
#ifndef NO_CHECKED_MOVE_AT_END
      ended = crosses(entry, row, page + 1);
#endif
#ifdef NO_COUNT_BEFORE_READING
      began = visible;
#endif
      rows = rows + (row == page); count = began - born; cursorSeed = seed; v = 0; entry = 0; row = 0
    }
#ifndef NO_FLUSH
    build == builds && logged >= began
#endif
  }
  assert(rows == 1)
}

init {
  byte first;
  atomic { version == 0; select(first : 0 .. PLACES - 1); place[0] = first; run walk() }
}
