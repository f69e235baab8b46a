/*
 * A copy makes no majority with a snapshot (leansOnCopy in internal/replication/rejoin/copied.go).
 *
 * Three nodes hold a shard whose catalog is elsewhere, so every copy has the latest view. A disk is reduced to whether
 * it has the one write. Node 0 may reboot on an old copy that nobody adopts, and node 1 on an old block-exact snapshot,
 * which nothing tells from its own disk. If two disks that pass for their nodes' own have rebooted together, that looks
 * like a power cut, and a loss is excused. After a real power cut all must go on unaided, even if one is a copy.
 *
 * Each -DNO_* removes one rule, and must fail.
 */
bool has[3], copy[3];
bool current[3] = true;
bool presumed[3];  /* it went on from doubt, and no leader has reached it since */
bool acknowledged, excused, lastFaultWasACut;
byte faults;

#define rebooted(i) (!current[i] && !copy[i])
#ifdef NO_PRESUMING
#define believed(i) rebooted(i)
#elif defined(NO_LEAVING_OUT_COPIES)
#define believed(i) (!current[i] || presumed[i])
#else
#define believed(i) (rebooted(i) || presumed[i])
#endif

inline reboot(i) {
  current[i] = false; presumed[i] = false;
  excused = excused || rebooted(0) + rebooted(1) + rebooted(2) >= 2
}

proctype node(byte i) {
  byte j = (i + 1) % 3, k = (i + 2) % 3;
  do
  :: d_step { current[i] && current[j] && (!has[i] || !has[j] || !acknowledged || presumed[i] || presumed[j]) ->
       assert(!acknowledged || has[i] || has[j] || excused);
       has[i] = true; has[j] = true; acknowledged = true; presumed[i] = false; presumed[j] = false }
  :: d_step { !current[i] && current[j] && current[k] -> has[i] = has[j] || has[k]; current[i] = true }
  :: d_step { current[i] && copy[i] -> copy[i] = false }
  :: d_step { rebooted(i) && (believed(j) || believed(k)) ->
       has[i] = has[0] || has[1] || has[2]; current[i] = true; presumed[i] = true }
  od
}

init {
  atomic { run node(0); run node(1); run node(2) };
  do
  :: atomic { faults < 4 -> faults++; lastFaultWasACut = false;
       if
       :: copy[0] = true; has[0] = false; reboot(0)
       :: has[1] = false; reboot(1)
       :: reboot(0)
       :: reboot(1)
       :: reboot(2)
       :: reboot(0); reboot(1); reboot(2); lastFaultWasACut = true
       fi }
  :: break
  od;
  timeout -> assert(!lastFaultWasACut || current[0] && current[1] && current[2])
}
