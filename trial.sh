#!/bin/bash
# Each call runs the next cluster, and switches its mode from one step of a sweep to the next.
n=$(cat /tmp/trial 2>/dev/null || echo 0); echo $((n+1)) > /tmp/trial
r() { nodes=$1 lanes=$2 rate=$3; shift 3; set -- none "$@"; echo "== $nodes nodes $lanes lanes $rate"
 rates=$(for m in "$@"; do echo -n $rate,; done); echo $1 > /tmp/xmode
 timeout 85 ${BIN:-../candidate/bin/ledgerline} bench sweep --nodes $nodes --generator-cpus ${G:-14} --accounts 50000 --orders 200000 --rates ${rates%,} --duration 4s --warmup 500ms -- --lanes $lanes 2>&1 | grep --line-buffered '^sweep [0-9]*:' |
 while read -r line; do [[ $# -gt 0 ]] || continue; echo "$1 $line" | sed -E 's/sweep [0-9]+: //; s/visible <= [^,]*, //; s/ wrong.*//; s/ ms|ops\/s, p99 |sent //g'; shift; echo $1 > /tmp/xmode; done; }
case ${1:-$n} in
t) r 3 2 5000 one+lock share+slice+sync;;
0) r 3 4 120000 none share share+lock share+slice share+lock+slice one+excl one+excl+lock one+excl+sync none;;
1) r 3 4 30000 none share share+lock share+slice share+lock+slice one+excl one+excl+lock one+excl+c250 none;;
2) r 9 1 30000 none slice lock+slice slice+sync one+excl one+excl+lock one+excl+c250 one+excl+c0 none;;
3) r 9 1 120000 none slice slice+sync one+excl one+excl+lock one+excl+sync one+excl+hold one+excl+c250 none;;
4) r 9 2 120000 none one one+lock one+slice one+lock+slice one+slice+sync one+sync one+c250 none;;
5) r 3 5 150000 none share share+lock share+slice share+slice+sync one+excl one+excl+sync share+hold share+c250;;
esac
