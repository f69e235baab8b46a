#!/bin/bash
F="--nodes 3 --generator-cpus 11 --account-shards 10 --order-shards 90 --email-shards 18 --merchant-shards 36 --accounts 900000 --orders 11000000 --merchants 90000 --seed 7 --dir /tmp/cold --audit=false"
if [ "$1" = load ]; then bin/ledgerline bench sweep $F --restore-load --rates 30000 --duration 10s --warmup 0s -- --memory 700MiB > /tmp/load.out 2>&1; exit; fi
echo >> /tmp/n; n=$(wc -l < /tmp/n); M=350
case $n in 1) head -1 /tmp/load.out;; 3) export X_NOFILTER=1 X_NOAHEAD=1;; 4) export X_UNC=1;; 5) export X_P=0 X_NOFILTER=1 X_NOAHEAD=1 X_LC=18 X_NOKEEP=1;; 6) M=525;; esac
rm /tmp/cold/logs/*
timeout 80 bin/ledgerline bench sweep $F --loaded --memory-cap 700MiB --rates 40000,70000 --duration 8s --warmup 3s -- --memory ${M}MiB 2>&1 | grep --line-buffered -E '^(sweep|seed|ledgerline|Error)' | { for i in 1 2 3; do read -r l; echo "${l:0:170}"; [ $i = 1 ] || grep -h XX /tmp/cold/logs/n1.log | tail -1 | sed 's/prefetch).//g;s/IndexBlock/I/g' | cut -c1-560; done; cat >/dev/null; }
grep ' vda ' /proc/diskstats | tr -s ' '
