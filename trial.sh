#!/bin/bash
# trial.sh 'ENV' INTERVAL: one short sweep with the throwaway switches.
export TRACE=$(mktemp)
echo "== $1 $2"
env $1 bin/ledgerline bench sweep ${SIZE:---nodes 9 --generator-cpus 12 --rates 12000,30000,100000} --accounts 60000 --orders 150000 --merchants 3300 --duration 4s --warmup 1s --clients 64 -- --commit-interval $2 2>&1 |
  grep --line-buffered '^sweep' | { n=0; while read l; do ((n++ < 3)) || continue
  echo -n "$l" | awk '{printf "%s L%s W%s %sus |", $2, $9, $13, $23}'
  tail -n 10 $TRACE | awk '$2>0{n++; for(i=2;i<=13;i++)s[i]+=$i} END{printf " sync %d/s %d %d; wait %d %d; commit %d %d; resume %d %d\n", s[2]/n,s[3]/n,s[4]/n,s[6]/n,s[7]/n,s[9]/n,s[10]/n,s[12]/n,s[13]/n}'
done; }
rm $TRACE
