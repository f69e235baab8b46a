n=$(( $(cat ../n 2>/dev/null || echo 0) + 1 )); echo $n > ../n
export WIN=256000 TURN=100 REST=0
L="timeout -s INT 100 bin/ledgerline bench"; C="--nodes 3 --generator-cpus 11"
nb() { $L neighbour $C --account-shards 3 --order-shards 6 --email-shards 3 --merchant-shards 3 --accounts 3000 --orders 10000 --merchants 100 --duration 3s --warmup 1s --clients 4 --audit=false "$@" -- --log-retain 256MiB --memory 4GiB 2>&1 | grep -E 'alone_|beside_|ledgerline:' | awk '{printf "%s ",$2}'; echo; }
short() { grep -E "$1|ledgerline:|loaded" | grep -v '^large:' | sed 's/sent late.*ms, //;s/seed [0-9]*: //' | tr -s ' ' | awk '!s[$0]++' | cut -c1-150; }
case $n in
1) df -h /tmp | tail -1; for i in 1; do nb --binary ../start/bin/ledgerline; nb; done;;
2) timeout -s INT 140 bin/ledgerline bench churn --closed 0 --restore-load --orders 11000000 --accounts 900000 --merchants 90000 --account-shards 10 --order-shards 80 --email-shards 5 --merchant-shards 20 --memory-cap 700MiB --rate 40000 --warmup 8s --duration 30s --audit=false --profiles ../q 2>&1 | short '^churn:|count|login |list |close |signup |engine_b|tables_per|end_|errors like';;
3) $L large --restore-load $C --orders 6000000 --accounts 300000 --account-shards 30 --order-shards 270 --email-shards 16 --merchant-shards 64 --rate 50000 --duration 5s --warmup 2s --memory-cap 30GiB -- --give-up-watch 2s 2>&1 | short '^large |rebuild_|data_of';;
4) $L churn $C --orders 500000 --accounts 100000 --record-bytes 2000 --rate 50000 --duration 60s --closed 0 --audit=false --profiles ../p 2>&1 | short '^churn:|ratio|engine_b|tables_per|end_|errors like';;
5|6) d=p; [ $n = 6 ] && d=q; go tool pprof -top -cum ../$d/churn-node*.pprof 2>/dev/null | grep -E 'Total s|Loop..drive|DB..compact1|flushIf$|(space|prefetch)..(Get|Scan)$|blocking.ReadAt|gcAssistAlloc$|Store..Sync$|gcBgMarkWorker$|memmove|mallocgc$|mergeAll|sweepAsked|snappy.Encode|patch\.|Syscall6$|kv.merge$' | awk '{print $5,substr($6,length($6)-25)}';;
esac; true
