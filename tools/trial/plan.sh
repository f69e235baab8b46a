#!/bin/bash
# THROWAWAY. The quiet machine runs this six times, and shows the last 2,000 characters of each.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n
cd ../candidate; t() { timeout 200 tools/trial/trial.py run "$@" >/dev/null; }
case $n in
1) lscpu | grep -E 'Model name|Thread|L3' | tr -s ' ' >/tmp/cpu; mkdir -p /tmp/trial; cat /tmp/cpu /sys/devices/system/cpu/cpuidle/current_driver /sys/devices/system/clocksource/clocksource0/current_clocksource >/tmp/trial/report
   t ./ll "" 100000:skip 100000:skip 100000:skip 12000::p 100000::P 150000::P 100000:cycle=250 100000:cycle=500:p 100000:spin=1 100000:gosched=1 100000:one=1 100000:hold=300 100000:syncgap=1000 100000:nocopy=1 100000:noself=1,nohurry=1 100000:ci=4000,noself=1:p 100000 150000:cycle=250 150000:cycle=700:p 150000:ci=4000 150000 200000::p;;
2) t ./ll "-- --lanes 4" 100000:skip 100000:skip 12000 100000::p 150000 100000:cycle=250;;
3) t ./ll "--http" 60000:skip 60000::P 100000::p;;
4) t ./ll "--dynamodb" 60000:skip 60000::P;;
esac
tools/trial/trial.py next
