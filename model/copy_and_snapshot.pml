/*
 * No unconfirmed replica goes on by a copy's answer (leansOnCopy in internal/replication/rejoin/copied.go).
 *
 * Three nodes hold a shard whose catalog is elsewhere, so every copy has the latest view. A disk is reduced to whether
 * it has the one write. Node 0 may reboot on an old copy that nobody adopts, and node 1 on an old block-exact snapshot,
 * which nothing tells from its own disk. No loss is excused. After a power cut all must go on unaided, unless one of
 * them is still a copy.
 *
 * Each -DNO_* removes one rule, and must fail. NO_WAITING_AFTER_CUTS believes two rebooted disks beside a copy.
 */
bool has[3], copy[3];
bool current[3] = true;
bool doubted[3];  /* it has gone on from doubt; only NO_WAITING_AFTER_CUTS asks */
bool acknowledged, lastFaultWasACut;
byte faults;

#define rebooted(i) (!current[i] && !copy[i])
#ifdef NO_LEAVING_OUT_COPIES
#define mayGoOn(j, k) (!current[j] || !current[k])
#elif defined(NO_WAITING_AFTER_CUTS)
#define mayGoOn(j, k) (rebooted(j) || rebooted(k) || doubted[j] || doubted[k])
#else
#define mayGoOn(j, k) ((current[j] || !copy[j]) && (current[k] || !copy[k]))
#endif

proctype node(byte i) {
  byte j = (i + 1) % 3, k = (i + 2) % 3;
  do
  :: d_step { current[i] && current[j] && (!has[i] || !has[j] || !acknowledged) ->
       assert(!acknowledged || has[i] || has[j]);
       has[i] = true; has[j] = true; acknowledged = true }
  :: d_step { !current[i] && current[j] && current[k] -> has[i] = has[j] || has[k]; current[i] = true }
  :: d_step { current[i] && copy[i] -> copy[i] = false }
  :: d_step { rebooted(i) && mayGoOn(j, k) -> has[i] = has[0] || has[1] || has[2]; current[i] = true; doubted[i] = true }
  od
}

init {
  atomic { run node(0); run node(1); run node(2) };
  do
  :: atomic { faults < 4 -> faults++; lastFaultWasACut = false;
       if
       :: copy[0] = true; has[0] = false; current[0] = false
       :: has[1] = false; current[1] = false
       :: current[0] = false
       :: current[1] = false
       :: current[2] = false
       :: current[0] = false; current[1] = false; current[2] = false; lastFaultWasACut = true
       fi }
  :: break
  od;
  timeout -> assert(!lastFaultWasACut || copy[0] || current[0] && current[1] && current[2])
}
