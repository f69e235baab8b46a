n=$(( $(cat ../n 2>/dev/null || echo 0) + 1 )); echo $n > ../n
case $n in
1) free=$(df -BG --output=avail /tmp | tail -1 | tr -dc 0-9); m=$(( free*10/22 )); [ $m -gt $1 ] && m=$1; echo free $free m $m
 timeout -s INT $3 bin/ledgerline bench churn --closed 0 --restore-load --orders $((m*925000)) --accounts $((m*75000)) --merchants $((m*7500)) --memory-cap $((m*57))MiB --rate $4 --warmup 20s --duration $2 --audit=false --profiles ../p --seconds > ../log 2>&1
 grep -E 'loaded|^minute|^churn:|ledgerline:|errors like' ../log | awk '!s[$0]++' | sed 's/, visible.*ms,//' | cut -c1-150;;
2) tail -32 ../log | tr -s ' ' | cut -c1-100;;
3) go tool pprof -top -cum ../p/churn-node*.pprof 2>/dev/null | grep -E 'Total s|Loop..drive|DB..compact1|flushIf$|prefetch\).(Get|Scan)$|space\).(Get|Scan)$|Store..Sync$|gcBgMarkWorker$|gcAssistAlloc$|mallocgc$|mergeAll|sweepAsked|blocking\.|Syscall6$|runtime.schedule|newIters$' | awk '{print $5,substr($6,length($6)-25)}';;
4) grep -v loaded ../log | awk 'NR<3 || NR%9==0' | tr -s ' ' | cut -c1-80 | head -26;;
esac; true
