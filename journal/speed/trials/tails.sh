#!/bin/bash
# Each call runs the next variant. Duplicates are listed as update_account.
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n
rate=100000 secs=20 dir=$PWD/d; rm -rf $dir /dev/shm/d
case $n in
0) export LL_NO_PERMITS=1 LL_NEXT_TURN=1 ;;
1) export LL_NEXT_TURN=1 ;;
2) secs=45 ;;
3) rate=12000 secs=12; export LL_NO_PERMITS=1 LL_NEXT_TURN=1 ;;
4) rate=12000 secs=12 ;;
5) dir=/dev/shm/d ;;
esac
GODEBUG=gctrace=1 ./ll bench steady --rate $rate --duration ${secs}s --accounts 100000 --orders 300000 --audit=false --seconds --dir $dir $profiles $EXTRA >/tmp/out 2>&1
echo "variant $n"
awk '$1 ~ /^\+[0-9]+$/ {printf "%s/%s/%s ", $4, $7, $10}' /tmp/out; echo
grep -E '^ +(login|create|close|update_account|signup|change_email|late|floor) ' /tmp/out | tr -s ' '; tail -1 /tmp/out
grep -rhE '^gc [0-9]' $dir --include='*.log' | awk '{t=substr($3,2)+0; split($5,p,"+"); split($11,h,"->"); if (t>8) printf "%.0fs:%.0fms:%d>%d ", t, p[2], h[1], h[3]}'; echo; grep loaded /tmp/out
rm -rf $dir
