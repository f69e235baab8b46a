n=$(( $(cat ../n 2>/dev/null || echo 0) + 1 )); echo $n > ../n
export WIN=256000 TURN=100 REST=0
L="timeout -s INT 130 bin/ledgerline bench"; C="--nodes 3 --generator-cpus 11"
nb() { $L neighbour $C --account-shards 3 --order-shards 6 --email-shards 3 --merchant-shards 3 --accounts 3000 --orders 10000 --merchants 100 --duration 3s --warmup 1s --clients 4 --audit=false "$@" -- --log-retain 256MiB --memory 4GiB 2>&1 | grep -E 'alone_|beside_|ledgerline:' | awk '{printf "%s ",$2}'; echo; }
short() { grep -E "$1|ledgerline:|loaded" | grep -v '^large:' | sed 's/sent late.*ms, //;s/seed [0-9]*: //' | tr -s ' ' | awk '!s[$0]++' | cut -c1-150; }
D="--dir ../d --seed 11 --orders 11000000 --accounts 900000 --merchants 90000 --account-shards 5 --order-shards 40 --email-shards 5 --merchant-shards 20 --audit=false"
case $n in
1) $L load $D --restore-load -- --log-retain 256MiB 2>&1 | short x_x;;
2|3) r=$((n*30000-20000)); d=p; [ $n = 3 ] && d=q; $L churn $D --loaded --closed 0 --memory-cap 700MiB --rate $r --warmup 8s --duration 25s --profiles ../$d 2>&1 | short '^churn:|count|login |list |close |engine_b|tables_per|end_|errors like';;
4) find ../d -name "*.sst" | xargs -P8 -n50 cat >/dev/null; $L large $D --loaded --rate 50000 --duration 5s --warmup 8s --memory-cap 30GiB -- --give-up-watch 2s 2>&1 | short '^large |rebuild_|data_of';;
5) rm -rf ../d; timeout -s INT 280 bin/ledgerline bench churn --closed 0 --audit=false --rate 100000 --duration 240s 2>&1 | short '^minute|^churn:|ratio|engine_b|tables_per|end_|errors like';;
6) d=p; [ $n = 6 ] && d=q; go tool pprof -top -cum ../$d/churn-node*.pprof 2>/dev/null | grep -E 'Total s|Loop..drive|DB..compact1|flushIf$|(space|prefetch)..(Get|Scan)$|blocking.ReadAt|gcAssistAlloc$|Store..Sync$|gcBgMarkWorker$|memmove|mallocgc$|mergeAll|sweepAsked|snappy.Encode|patch\.|Syscall6$|kv.merge$' | awk '{print $5,substr($6,length($6)-25)}';;
esac; true
