#!/bin/bash
# THROWAWAY. The quiet machine runs this six times, and shows the last 2,000 characters of each.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n
cd ../candidate; t() { timeout 280 tools/trial/trial.py run "$@" >/dev/null; }
case $n in
1) KOP=1 SECS=100 SIZE=" " t ./ll "" 100000:yield=0/1,hold=0/500,nice=0/10,slice=0/100,light=0/1,thrift=0/1,range=0/1,lifo=0/1,linger=0/1,spread=0/200;;
2) KOP=1 SECONDS_=1 SPIKE=35 SECS=90 SIZE=" " t ./ll "" 150000:gaps=3000,hold=0/700,nice=0/10,light=0/1,nocopy=0/1,yield=0/1,spread=0/200;;
3) SECS=30 t ./ll --http 100000:full=0/1,hold=0/700;;
4) KOP=1 SECS=30 t ./ll "" 12000:range=0/1,thrift=0/1
   SECS=5 t ./ll --dynamodb 60000:skip 80000 100000;;
esac
tools/trial/trial.py next
