/*
 * One token through a split (docs/resharding.md). Its write is the parent's, which a restore may lose, or the child's.
 * A page with the token must have the write, and may be refused only if the write is lost.
 *
 * Whether a position fits a shard's eras and last LSN is one bit here. Each -DNO_* removes one rule, and must fail.
 */
bool written, ofChild, lost;     /* the token's write */
bool sealed;                     /* the parent, after which the child serves */

bool entry;                      /* the index has the write */
bool cutOver;                    /* its source is the child */
bool ancestorKnown, ancestorHas; /* what it has logged of the parent's end */
bool asked, proven;              /* the query has come; the source has proved current since */

active proctype table() {
  if :: written = true :: skip fi;
  if :: written -> lost = true :: skip fi;
  sealed = true;
  if :: atomic { !written -> written = true; ofChild = true } :: else fi
}

active proctype index() {
  end: do
  /* A fetch. A source that has lost a change of the index answers none, and a sealed one proves nothing. */
  :: atomic { !(entry && lost) && cutOver == sealed -> entry = written && !lost; proven = asked }
#ifdef NO_SILENCE
  :: atomic { sealed && !cutOver -> proven = asked }
#endif
  :: atomic { !(entry && lost) && sealed && !cutOver ->
       entry = written && !lost && !ofChild; cutOver = true; ancestorKnown = true; ancestorHas = entry }
  /* A new build takes the index's place. It scans the child. */
  :: atomic { sealed && !asked ->
       entry = written && !lost; cutOver = true; ancestorHas = entry && !ofChild;
#ifdef NO_BEQUEST
       ancestorKnown = false
#else
       ancestorKnown = true
#endif
     }
  od
}

#define ofSource (ofChild == cutOver)
#define accounted (ofSource || !ofChild && ancestorKnown && ancestorHas)

active proctype query() {
  atomic { written -> asked = true }
  end: if
  :: atomic { proven && (!accounted || ofSource && !entry) -> assert(lost) }
  :: atomic { accounted && (entry || !ofSource) -> assert(entry) }
     /* The row is checked at whichever shard has the record now. That refuses, if the read names a lost write. */
#ifdef NO_NAMING
     assert(!(sealed && lost))
#endif
  fi
}
