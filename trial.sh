#!/bin/bash
# Each call runs the next pair of trials.
n=$(cat /tmp/trial-count 2>/dev/null || echo 0); echo $((n+1)) > /tmp/trial-count
r() { e=$1; shift; echo "== $e $*"; env $e bin/ledgerline bench sweep --nodes 3 --generator-cpus 14 --accounts 40000 --orders 120000 --merchants 3300 --duration 3s --warmup 1s --audit=false --rates 30000,70000 "$@" 2>&1 | grep '^sweep' | sort -u; }
case $n in
0) r A=1; r A=1 --http;;
1) r X_PROCS=3 --http;;
2) r X_FORWARD=1 --http;;
3) r X_LANEREAD=1 --http;;
4) r A=1 --http -- --lanes 3;;
5) r "X_FORWARD=1 X_PROCS=3" --http;;
esac
