#!/bin/bash
# THROWAWAY. The quiet machine runs this six times, and shows the last 2,000 characters of each.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n
cd ../candidate; t() { timeout 280 tools/trial/trial.py run "$@" >/dev/null; }
spin() { for i in $(seq 0 $(($1 - 1))); do taskset -c $i python3 -c 'import time
t=time.time()
for i in range(20000000): pass
print(round(time.time()-t,2))' & done | sort -n | sed -n '1p;$p' | tr '\n' ' '; }
r=100000
case $n in
1) mkdir -p /tmp/trial; echo "spin 1: $(spin 1) 2: $(spin 2) 16: $(spin 16) 32: $(spin 32) $(sysctl -n net.ipv4.tcp_congestion_control)" >/tmp/trial/report
   SECS=3 TREE="poller.write$ runtime.mcall" THR=.5 FLAT=0 t ./ll "-- --lanes 5" $r:skip $r:skip $r $r:slice=100 $r:slice=100,one=1 $r:slice=100,cycle=100 $r:slice=100,cycle=100,one=1 $r:slice=100,cycle=100,one=1,hold=500 $r:slice=200,cycle=200,hold=500 $r:slice=100,nonap=1,one=1 \
     $r:hold=800 $r:gaps=1,slice=100 $r:gaps=1,slice=100,gosched=1 $r::P 150000 150000:slice=200 150000:cycle=500,slice=300,one=1,hold=700 150000:gaps=1 150000:ci=3000 150000:ci=1000 12000 12000:one=1;;
2) SECS=3 LL_CC=cubic t ./ll "-- --lanes 5" $r:skip $r:skip $r $r $r::p 150000;;
3) SECS=50 SERIES=1 SIZE=" " t ./ll "-- --lanes 5" 150000:gaps=1;;
esac
tools/trial/trial.py next
