n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
s=(1 0.5 0.3 2 0.7 0.7); x=(status status status status buyer unique); rm -rf /tmp/d /tmp/p
echo "run $n"
SPARE=${s[$n]} timeout -s INT 65 bin/ledgerline bench backfill --nodes 3 --generator-cpus 11 --restore-load --orders 8000000 --runs load --index ${x[$n]} --rate 55000 --duration 3s --warmup 1s --cancel-after 12s --audit=false --dir /tmp/d --seconds > /tmp/o 2>&1
grep -E '^ +\+' /tmp/o | awk '{printf "%s/%s/%s/%s ", $3,$5,$7,$10}'; echo; grep -E '^(seed|waited|by_|backfill b)' /tmp/o | sort -u
cat /tmp/d/logs/* | grep ^TICK | tail -n 100000 > /tmp/t
for k in false true; do for c in 3 4 5; do awk -v k=$k -v c=$c '$2==k && $3>0 {print $c}' /tmp/t | sort -n | awk -v k=$k '{a[NR]=$1} END {printf "%s %d/%d/%d/%d  ", k, a[int(NR*.1)], a[int(NR*.5)], a[int(NR*.9)], a[int(NR*.99)]}'; done; echo; done
