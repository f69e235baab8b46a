#!/bin/bash
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
C=$(realpath ../candidate); W=$(realpath ..)/w
x() { b=$1; shift; timeout 100 python3 $C/bench/x.py $C/../$b/ll ${ROWS:-8000000} ${SH:-270} $W "$@"; }
top() { go tool pprof -top -cum -nodecount=400 $C/ll $W/$1 2>/dev/null | grep -E "$2" | awk '{n=$6; sub(/.*\//,"",n); printf "%s %s; ", $4, n}'; echo; }
case $n in
0) PROF=1 x candidate gen import backup; top cliimport.prof 'Check$|IsValid|FromJSON$|readBatch$|readBlock$|gcBgMarkWorker$|Load$|rowsByShard$';;
1) x start restore build;;
2) PROF=1 x candidate restore build; top 'restore-*.pprof' 'Loop..drive$|writeSpace$|mergeAll$|workSlice$|Table..make$|Store..Sync$|gcBgMarkWorker$|applyChunk$|loadRecords$|memory.fault|DB..compact$|mallocgc$|memmove|memclr|Syscall6|runtime.schedule$|commitToEngine$';;
3) LL_PACK=zstd x candidate restore;;
4) DEV="-- --restore-from $W/backup" x candidate restore;;
5) rm -rf $W; timeout 220 $C/ll bench large --orders 28000000 --accounts 100000 --order-shards 1 --merchant-shards 16 --rate 10000 --duration 5s --warmup 2s --restore-load --memory-cap 36GiB --dir $W 2>&1 | grep -E "building|indexed|^rebuild_|^large (steady|rebuild)|data_of|waited|rror:" | awk '!s[$0]++' | tr -s ' ' | cut -c1-170;;
esac
