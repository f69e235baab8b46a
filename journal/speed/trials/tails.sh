#!/bin/bash
# Each call runs the next variant. Duplicates are listed as update_account.
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n
rate=100000 secs=25 dir=$PWD/d; rm -rf $dir /dev/shm/d
case $n in
0) secs=40 ;;
1) export LL_FROM_MEMORY=1 ;;
2) dir=/dev/shm/d ;;
3) rate=12000 secs=12 ;;
4) rate=12000 secs=12; export LL_FROM_MEMORY=1 ;;
5) profiles="--profiles /tmp/p"; secs=15; mkdir /tmp/p ;;
esac
GODEBUG=gctrace=1 ./ll bench steady --rate $rate --duration ${secs}s --accounts 100000 --orders 300000 --audit=false --seconds --dir $dir $profiles $EXTRA >/tmp/out 2>/dev/null
if [ $n = 5 ]; then
  go tool pprof -top -cum /tmp/p/*node*.pprof 2>/dev/null | grep -E 'ledgerline|runtime\.(gc|malloc|sched|bgsweep)|pebble.*(flush1|compact1)$' | sed -E 's#[a-zA-Z./]*/##; s/[()*]//g' | awk '{print $5,$6}' | grep -v func | head -75 | cut -c1-40 | sed 's/[0-9]%//' | tr '\n' ';' | cut -c1-1990; exit
fi
echo "variant $n"
awk '$1 ~ /^\+[0-9]+$/ {printf "%s/%s/%s ", $4, $7, $10}' /tmp/out; echo
grep -E '^ +(login|create|close|update_account|signup|change_email|late|floor) ' /tmp/out | tr -s ' '; tail -1 /tmp/out
grep -rhE '^gc [0-9]' $dir --include='*.log' | tail -9 | awk '{print $3,$5,$11}'
rm -rf $dir
