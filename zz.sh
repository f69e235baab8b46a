n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
v=("OLD=1" "A=1" "SPREAD=1" "SPREAD=1 PS=16" "SPREAD=1 PS=16 LOOSE=1.5" "SPREAD=1 PS=16"); x=(status status status status status buyer)
A="--orders 8000000 --seed 77 --dir /tmp/d"
[ -d /tmp/d ] || bin/ledgerline bench load --restore-load $A 2>&1 | grep loaded
rm -f /tmp/d/logs/*; echo "run $n ${v[$n]} ${x[$n]}"
env ${v[$n]} timeout -s INT 60 bin/ledgerline bench backfill $A --loaded --runs load --index ${x[$n]} --rate 55000 --duration 3s --warmup 2s --cancel-after 14s --audit=false --seconds > /tmp/o 2>&1
grep -E '^ +\+' /tmp/o | awk '{printf "%s/%s/%s ", $3,$5,$10}'; echo; grep -E '^(seed|waited|by_|backfill b|ledgerline|going)' /tmp/o | sort -u
cat /tmp/d/logs/* | grep ^TICK > /tmp/t
for k in false true; do for c in 3 4 5 6; do awk -v k=$k -v c=$c '$2==k && NF==6 {print $c}' /tmp/t | sort -n | awk -v k=$k '{a[NR]=$1} END {printf "%s %d/%d/%d  ", k, a[int(NR*.1)], a[int(NR*.5)], a[int(NR*.9)]}'; done; echo; done
