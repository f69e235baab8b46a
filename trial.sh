#!/bin/bash
# Each call runs the next pair of trials.
n=$(cat /tmp/trial 2>/dev/null || echo 0); echo $((n+1)) > /tmp/trial
r() { v=$1 nodes=$2 lanes=$3; shift 3; echo "== $v $nodes nodes $lanes lanes $*"
 env "$@" timeout 45 ../$v/bin/ledgerline bench sweep --nodes $nodes --generator-cpus 14 --accounts 100000 --orders 300000 --rates 90000,120000,30000 --duration 5s --warmup 2s -- --lanes $lanes 2>&1 | grep '^sweep' | sort -u | sed 's/visible <= [^,]*, //' | cut -c7-130; }
case $n in
0) r start 3 3; r candidate 3 3;;
1) r candidate 3 4; r candidate 3 6;;
2) r candidate 3 4 X_DEST=1; r candidate 3 4 X_CYCLE=0s;;
3) r candidate 3 4 X_CYCLE=250us X_SLICE=300us; r start 9 1;;
4) r candidate 9 1; r candidate 9 2;;
5) r candidate 3 2; r candidate 3 4;;
esac
