#!/usr/bin/env bash
# trial.sh 'ENV;BENCH FLAGS' ...: each call runs the next sixth of the trials.
n=$(cat /tmp/trial.n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/trial.n; per=$((($#+5)/6))
for t in "${@:n*per+1:per}"; do
  rm -rf /tmp/tr; sync
  (until [[ -e /tmp/tr/cluster.json ]]; do sleep 1; done; sleep ${LOOK:-34}; top -H -b -n2 -d4 -p $(pgrep -d, -f 'ledgerline node') | awk '/^top/{n++} n==2&&$9+0>30{printf "%d ",$9}' > /tmp/tr.top) &
  s0=$(awk '/^cpu /{print $9}' /proc/stat)
  env GODEBUG=gctrace=1 ${t%%;*} bin/ledgerline bench sweep --dir /tmp/tr --nodes 3 --generator-cpus 11 --duration 30s --warmup 3s --audit=false --seconds ${t#*;} > /tmp/tr.log 2>&1; wait
  echo "== $t steal $(( ($(awk '/^cpu /{print $9}' /proc/stat)-s0)/100 ))"
  grep -m1 ^sweep /tmp/tr.log | cut -d: -f2- || tail -3 /tmp/tr.log
  awk '$1~/^(login|create|close|signup)$/{printf "%s e%s %s/%s; ",$1,$3,$4,$5}END{print ""}' /tmp/tr.log
  awk '/^ +\+/{printf "%d ",$10}END{print ""}' /tmp/tr.log | cut -c1-${WIDE:-200}; echo "busy $(cat /tmp/tr.top)"
  grep -h '^gc' /tmp/tr/logs/n1* | tail -1 | cut -d, -f1-3;  grep '^gc' /tmp/tr.log | awk -F'->' 'length($2)>3' | tail -1 | cut -d, -f1-3
done
