#!/bin/bash
# THROWAWAY. The quiet machine runs this six times, and shows the last 2,000 characters of each.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n
cd ../candidate; t() { timeout 280 tools/trial/trial.py run "$@" >/dev/null; }
case $n in
1) KOP=1 SECONDS_=1 SECS=110 SIZE=" " t ./ll "" 150000:gaps=3000,yield=0/1,hold=0/700,nice=0/10,slice=0/150,syncgap=0/1000;;
2) KOP=1 SECS=100 SIZE=" " t ./ll "" 100000:yield=0/1,hold=0/500,nice=0/10,slice=0/100,cycle=0/150,one=0/1,nocopy=0/1,noself=0/1;;
esac
tools/trial/trial.py next
