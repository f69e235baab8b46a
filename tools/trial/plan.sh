#!/bin/bash
# THROWAWAY. The quiet machine runs this many times, and shows the last 2,000 characters of each.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n
cd ../candidate; t=tools/trial/long.py
if [ $n = 1 ]; then
  mkdir -p /tmp/trial; (lscpu | grep -E 'Model name|Thread|L3'; uname -r; df -T /tmp | tail -1) | tr -s ' ' >/tmp/trial/report
  PERF=1 timeout 200 $t run a ./ll 110000 130 ""
  PERF=1 timeout 150 $t run b ./ll 110000 90 "-- --lanes 4"
  for r in "a deep" b; do (D=/tmp/trial; timeout 70 $t read $r) & sleep 0; done; wait
fi 2>&1 | tail -5
$t next
