/*
 * A close that changes two index shards, and still commits before it tells one of them, its primary
 * (docs/design.md, section 6). Each shard lists the order while it is open, and the other also lists it once it is closed.
 * The primary always has a lease here, since invalidate.pml covers its leaders and leases. The other shard and the
 * source may change leaders at any time. Feeds come from the source's leader or a follower, and may be late.
 * Once anybody has seen the order closed, no page may trust an entry that has it open.
 * Each -DNO_* removes one rule, and must fail.
 */
typedef Feed {
  bool sent;
  bool has;                       /* it has the close, or follows on from it */
  bool speaks, lists;             /* it tells whether the close is hidden; it says that it is */
  bool proves                     /* it grants a lease, and makes the lag known */
}
Feed feed[2];

bool committed, isHidden;         /* the close, at the source */
bool listed;                      /* the source's leader names it in its feeds to the other shard */
bool revealLogged;                /* a later commit has said that it is no longer hidden */
bool primaryHas;
bool marked, has, logged, proven; /* at the other shard's leader; only `logged` outlasts it */
bool suspects;                    /* that leader takes the close to be hidden */
bool seen;                        /* somebody knows that the order is closed */

active proctype source() {
end:
  do
  :: d_step { (!committed
#ifndef NO_OTHER_MARKS_FIRST
       && marked
#endif
       ) -> committed = true; isHidden = true; listed = true }
  :: d_step { isHidden && primaryHas -> isHidden = false; listed = false }
  :: d_step { committed && !isHidden -> revealLogged = true }
  :: d_step { committed && !isHidden -> seen = true }        /* the write's answer, a read, or a page's check */
  :: d_step { isHidden = committed && !revealLogged;         /* a new leader */
#ifdef NO_INHERITED_LIST
       listed = false
#else
       listed = isHidden
#endif
     }
  od
}

active proctype primary() {
end:
  do
  :: d_step { committed -> primaryHas = true }
  :: d_step { assert(primaryHas || !seen); seen = seen || primaryHas }   /* a page */
  od
}

active [2] proctype network() {
  byte i = _pid - 2;
end:
  do
  :: d_step { !feed[i].sent ->                               /* from the leader */
       feed[i].sent = true; feed[i].has = committed; feed[i].speaks = committed; feed[i].proves = true;
#ifdef NO_LIST_IN_EVERY_FEED
       feed[i].lists = listed && !has
#else
       feed[i].lists = listed
#endif
     }
  :: d_step { !feed[i].sent && committed ->                  /* from a follower, which knows only what is logged */
       feed[i].sent = true; feed[i].has = true; feed[i].lists = false; feed[i].proves = false;
#ifdef NO_FOLLOWERS_DOUBT
       feed[i].speaks = true
#else
       feed[i].speaks = revealLogged
#endif
     }
  :: d_step { feed[i].sent ->
       suspects = (feed[i].speaks -> feed[i].lists : suspects || feed[i].has && !has);
       has = has || feed[i].has; marked = marked && !has; proven = proven || feed[i].proves; feed[i].sent = false
     }
  od
}

active proctype other() {
end:
  do
  :: d_step { !committed -> marked = true }
  :: d_step { logged = has }
  :: d_step {                                                /* a new leader; lease.pml has the marks of an old one */
       has = logged; marked = false; proven = false; suspects = false; feed[0].proves = false; feed[1].proves = false
     }
  :: d_step { proven && !has && !marked -> assert(!seen) }   /* a page trusts the open order */
  /* A page shows the close without a check. With no proof it would check its rows, and promise nothing of the rest. */
  :: d_step { (proven && has
#ifndef NO_CHECK_OF_HIDDEN
       && !suspects
#endif
       ) -> seen = true }
  od
}
