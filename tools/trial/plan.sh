#!/bin/bash
# THROWAWAY. Run 1 loads and does the whole plan; later runs print more of the report.
export D=${D:-/tmp/trial}; H=$PWD/../candidate/tools/trial
if [ ! -d $D ]; then
mkdir -p $D; cp ../start/ll $D/old; cp ../candidate/ll $D/new; cd $D; touch report; export GEN=$D/new
echo "--nodes 3 --generator-cpus ${GC:-11} --audit=false --seed 47 ${SIZE:---accounts 3000000 --orders 37000000 --merchants 300000} --account-shards 10 --order-shards 90 --email-shards 18 --merchant-shards 36" > flags
S=$SECONDS; ./new bench load $(cat flags) --dir $D/base --restore-load -- --memory 8GiB 2>&1 | tail -1 >> report; rm -f base/*/BALLAST
echo "$(du -sh base/n1/data base/n1/log | xargs) $(df -h $D | tail -1 | xargs) $((SECONDS-S))s $(lscpu | grep 'Model name' | cut -d: -f2 | xargs)" >> report
sed -i 's/$/ --memory-cap 2288MiB/' flags
echo "files $(ulimit -Hn), tables $(ls base/n1/data | wc -l)" >> report
run() { [ $((SECONDS-S+$3)) -gt $LIMIT ] && return 9; WARM=10 python3 $H/large.py $D/"$@" >/dev/null; }
best=
for rate in $RATES; do run new $rate 20 p && best=$rate && break; done
run new ${best:-$rate} 180
for step in "$@"; do run $step; done
fi
python3 $H/large.py next
