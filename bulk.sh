# B binary, LOADER, N rows, D dir, SH order shards
rm -rf $D; mkdir -p $D; $B dev --dir $D --port 14000 >$D/out 2>&1 & dev=$!
trap 'kill $dev; wait $dev; rm -rf $D' EXIT
until [ -f $D/cluster.json ]; do sleep .2; done; export LEDGERLINE_ADDR=127.0.0.1:14000
pids=$(grep -o '"pid": *[0-9]*' $D/cluster.json | grep -o '[0-9]*$')
cpu() { for p in $pids; do cat /proc/$p/stat; done | awk '{s+=$14+$15} END {printf "%.0f\n", s}'; }
disk() { awk '$3 ~ /^(vd[a-z]|nvme.n.)$/ {s+=$10} END {printf "%.0f\n", s}' /proc/diskstats; }
t() { n=$1; shift; c=$(cpu); w=$(disk); TIMEFORMAT='%R %U %S'; [ -n "$P" ] && curl -s -o $P/$n.pprof "127.0.0.1:14001/debug/pprof/profile?seconds=${S:-1}" &
 r=$( { time "$@" >$D/last 2>&1; } 2>&1 ); echo $r $(( $(cpu)-c )) $(( $(disk)-w )) | awk -v n=$n -v N=$N '{printf "%s %.1fs %d/s nodes %.1fus cmd %.1fus disk %dMB/s: ", n,$1,N/$1,$4*1e4/N,($2+$3)*1e6/N,$5/2048/$1}'; tail -1 $D/last | cut -c1-60; }
awk -v N=$N 'BEGIN{srand(); for(i=0;i<100000;i++) L=L sprintf("%c",97+int(rand()*26)); for(i=1;i<=N;i++) printf "{\"id\":%d,\"merchant_id\":%d,\"buyer_id\":%d,\"status\":\"%s\",\"created_at\":15778%08d000,\"total\":%d,\"note\":\"%s\"}\n", i, exp(rand()*9.2), rand()*300000, rand()<.5?"open":"closed", i, rand()*65536, substr(L,1+int(rand()*99000),200)}' > $D/in.jsonl
$B table create orders --key id --shards $SH >/dev/null
$B index create orders m --partition merchant_id --sort created_at --where status=open --include buyer_id,total --shards $((SH/4)) &>/dev/null
$B index create orders b --partition buyer_id --sort created_at --shards $((SH/8)) &>/dev/null
S=6 t import $B import orders $D/in.jsonl; rm $D/in.jsonl
t export sh -c "$B export orders | wc -l"
t backup $B backup --to $D/bk
S=4 t restore $B restore --from $D/bk --table orders --as o2
