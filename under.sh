# B binary, D dir, R rate, K node cpus, NODES, F bench flags, N orders
cpus=($(seq $(taskset -cp $$ | sed 's/.*: //; s/-/ /'))); sv=${cpus[0]}-${cpus[K-1]}; cl=${cpus[K]}-${cpus[-1]}
rm -rf $D; mkdir -p $D; taskset -c $sv $B dev --nodes $NODES --dir $D --port 14100 >$D/out 2>&1 & dev=$!
trap 'kill $dev; wait $dev; rm -rf $D' EXIT
taskset -cp $cl $$ >/dev/null; until [ -f $D/cluster.json ]; do sleep .2; done; export LEDGERLINE_ADDR=127.0.0.1:14100
A="--addr $LEDGERLINE_ADDR --seed 9 --orders $N $F"; $B bench load $A --restore-load &>/dev/null
$B export orders $D/in >/dev/null 2>&1; $B backup --to $D/bk &>/dev/null
$B table create t --key id --shards 90 >/dev/null; for f in merchant_id buyer_id; do $B index create t $f --partition $f --sort created_at --shards 16 &>/dev/null; done
run() { n=$1; shift; $B bench steady $A --loaded --rate $R --duration 4s --warmup 1s --audit=false >$D/o 2>&1 & p=$!
 until grep -q 'read the open' $D/o; do sleep .05; done; sleep .7; r=$(nice -n 19 bash -c "$*" 2>&1 | tail -1 | cut -c1-70); wait $p
 echo "$n: $r | $(grep -m1 ^steady $D/o | sed 's/.*p99 login/login/; s/visible.*ms, //')"; : > $D/o; }
run warm true; run calm true
run export "timeout 4.3 sh -c 'while $B export orders; do :; done' | wc -l"
run backup "timeout 4.3 sh -c 'i=0; while $B backup --to $D/x\$i; do i=\$((i+1)); done' >/dev/null 2>&1; du -scm $D/bk $D/x* | cut -f1 | xargs"
run import "timeout -s INT 4.3 $B import t $D/in 2>&1 | head -1"
run calm true
run restore "timeout 4.3 $B restore --from $D/bk --table orders --as o2; $B status --json | grep -o '\"rows\": *[0-9]*' | awk -F: '{s+=\$2} END {print s}'"
