/*
 * A planned stop leaves an escrow with some witnesses (internal/replication/escrow, host/escrow.go).
 *
 * A node stops, and its disk has a ticket with the witnesses' receipts. Then three machines start on that disk or on
 * block-exact snapshots of it. The first may still have the marker. Each claims the escrow, and either redeems it or
 * asks its partners as after a reboot. Asking is always safe, since crash vectors then fence the others (restart.pml).
 * To go on without asking is safe for one machine only, and only if its disk has all that the node ever acknowledged.
 *
 * Claimants and witnesses may restart or reboot at any time, a witness perhaps on an old disk. The request that made
 * the escrow may arrive again at any time. A claim and its answer are one step, since an answer never changes.
 *
 * Each -DNO_* removes one rule, and must fail.
 */
#ifndef W
#define W 3
#endif
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))
#define NOBODY  0
#define KEEPER  1   /* the claimant that has had the marker ever since the stop */
#define NAMES   4

#ifdef NO_MAJORITY
#define WITHOUT_MARKER ((W + 1) / 2)
#else
#define WITHOUT_MARKER (W / 2 + 1)
#endif
#ifdef NO_CLAIM_WITH_MARKER
#define WITH_MARKER 0
#else
#define WITH_MARKER ((W + 1) / 2)
#endif

bool holds[W];     /* the witness has the escrow under the receipt that is in the ticket */
byte granted[W];   /* to this claimant */
byte name[3], grants[3];
bool wentOn[3];
byte names = 3;
bool asked;        /* a machine has dropped its claim, and gone on in a new incarnation, of which the witnesses know */
bool ticketIsLast = true;   /* the node acknowledged nothing after it had written the ticket */

init {
  byte m, w;
  atomic {
    for (w : 0 .. W - 1) { holds[w] = true }
    name[0] = KEEPER; name[1] = 2; name[2] = 3;
#ifdef NO_TICKET_LAST
    if :: ticketIsLast = false :: skip fi
#endif
  }
  do
  :: atomic {
    select (m : 0 .. 2); select (w : 0 .. W - 1);
    if
#ifdef NO_SPENDING
    :: holds[w] ->
#else
    :: holds[w] && (granted[w] == NOBODY || granted[w] == name[m]) ->
#endif
       granted[w] = name[m]; grants[m] = grants[m] | 1 << w

    :: !wentOn[m] && size(grants[m]) >= (name[m] == KEEPER -> WITH_MARKER : WITHOUT_MARKER) ->
       assert(ticketIsLast && !asked && !wentOn[0] && !wentOn[1] && !wentOn[2]);
       wentOn[m] = true

    /* A claim times out before any witness has heard it. The node or the catalog then tells them, here at once. */
    :: !(grants[0] | grants[1] | grants[2]) -> asked = true;
#ifndef NO_VOIDING
       for (w : 0 .. W - 1) { holds[w] = false }
#endif

    /* A claimant's process restarts, and its marker lets it keep its name. */
    :: grants[m] = 0
    /* Its machine reboots, or gets a snapshot of the disk as the first machine has it by now. */
    :: names < NAMES && !wentOn[m] -> names++; grants[m] = 0;
#ifdef NO_NEW_NAME
       name[m] = name[0]
#else
       name[m] = names
#endif

    /* A witness reboots. Its disk may be from before its grant. */
    :: granted[w] = NOBODY;
#ifndef NO_FORGETTING
       holds[w] = false
#endif
#ifdef NO_RECEIPTS
    /* The request comes again. With receipts that makes an escrow which no ticket names. */
    :: !holds[w] -> holds[w] = true
#endif
    fi;
    m = 0; w = 0
  }
  od
}
