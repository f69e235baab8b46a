/*
 * A recovery poll beside machines that stay dark (internal/shard/catalog/agent/awaited.go).
 *
 * The first M of N nodes hold the catalog, and every disk starts at one version. The catalog then makes a change, such
 * as a move after which the writes of a shard go elsewhere. A majority of its members commits that, or else whichever
 * members are left after an operator has given the others up. The news reaches some of the nodes.
 *
 * Then the power fails. Each machine stays dark, or returns on its own disk, on a copy of its files from before the
 * change, or on a block-exact snapshot from then. The catalog goes on without the change if enough nodes answer its
 * recovery poll, and none of those has the change. recoverypoll.pml has the rounds by which it does that.
 *
 * That may happen only if every node that had heard of the change runs on a snapshot, so that no disk has it any more.
 *
 * -DNO_SILENT_COPIES must fail. So must -DNO_AWAITING_ALL, the rule of version 0.1.0, which did without a few nodes
 * that were no members.
 *
 * With -DRETIRED the last node is given up and drained at the start, and is not awaited. For it, to have heard of the
 * change means to hold writes that followed. -DNO_STAYING_EMPTY lets it return and take some, and must fail.
 */
#ifndef M
#define M 3
#endif
#define N       6
#define ALL     ((1 << N) - 1)
#define MEMBERS ((1 << M) - 1)
#define low(s)  (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))
#define size(s) (low(s) + low((s) >> 4))

/* Each is a set of nodes. */
byte heard;              /* had the change on its own disk */
byte snapshots, answers;
byte knows;              /* answers with the change */

init {
  byte i;
  /* A majority is one such set, and the survivors of a give-up are any other. */
  for (i : 0 .. M - 1) { if :: heard = heard | 1 << i :: skip fi }
  heard != 0;
  for (i : M .. N - 1) { if :: heard = heard | 1 << i :: skip fi }
#if defined(RETIRED) && !defined(NO_STAYING_EMPTY)
  heard = heard & ALL >> 1;
#endif

  for (i : 0 .. N - 1) {
    if
    :: skip   /* It is dark, or it is a copy, which keeps as silent. */
    :: answers = answers | 1 << i; knows = knows | heard & 1 << i
    :: answers = answers | 1 << i; snapshots = snapshots | 1 << i
#ifdef NO_SILENT_COPIES
    :: answers = answers | 1 << i
#endif
    fi
  }

#ifdef NO_AWAITING_ALL
  size(ALL & ~answers) <= 1 && (MEMBERS & ~answers) == 0;
#elif defined(RETIRED)
  (answers & ALL >> 1) == ALL >> 1;
#else
  answers == ALL;
#endif
  assert(knows || (heard & ~snapshots) == 0)
}
