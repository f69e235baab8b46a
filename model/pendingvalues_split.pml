/*
 * A unique index that is unconfirmed goes on beside a split that it has yet to follow (lacksCopied in
 * internal/shard/index/unique/stalled.go).
 *
 * The parent's history is the changes 1 to `sealed`, of which one gives a record the value. A child has copied them
 * all, and lists none. The index and the parent may each have been rolled back to any point. A parent that was
 * rolled back may since have begun an era, whose LSNs lie beyond all earlier ones, and the index may have caught up with that.
 *
 * The index may also have followed the cutover of a parent that was sealed again. The parent then reports nothing.
 *
 * The index may call the value free only if it has the change, or the parent has listed it. Each -DNO_* removes one rule, and must fail.
 */
#define MOST 3
#define NEW_ERA 100

byte sealed, change;
byte index, parent;          /* how much of that history each has */
bool followed;
byte indexLSN, parentLSN;    /* the last LSN of each, in whichever era */

#ifdef NO_ERA_CHECK
#define hasLast(kept, lsn) ((lsn) >= sealed)
#else
#define hasLast(kept, lsn) ((lsn) >= sealed && (kept) >= sealed)
#endif

init {
  atomic {
    select (sealed : 1 .. MOST);
    select (change : 1 .. sealed);
    select (parent : 0 .. sealed);
    select (index : 0 .. sealed);
    parentLSN = parent;
    indexLSN = index;
    if
    :: parentLSN = NEW_ERA
    :: skip
    fi;
    if
    :: index <= parent -> index = parent; indexLSN = parentLSN
    :: index <= parent -> index = parent; indexLSN = parentLSN; followed = true; parent = 0; parentLSN = 0
    :: skip
    fi
  }
  if
#ifdef NO_COPY_CHECK
  :: true ->
#elif defined(NO_CHECK_AFTER_CUTOVER)
  :: followed || hasLast(index, indexLSN) || hasLast(parent, parentLSN) ->
#else
  :: hasLast(index, indexLSN) || hasLast(parent, parentLSN) ->
#endif
     assert(change <= index || change <= parent)
  :: else
  fi
}
