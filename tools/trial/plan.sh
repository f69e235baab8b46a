#!/bin/bash
# THROWAWAY. The quiet machine runs this many times, and shows the last 2,000 characters of each.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n
cd ../candidate; t=tools/trial/long.py
r() { name=$1; export LLK=again=1,fly=8,nice=10,dear=1024,$2; shift 2; timeout 170 $t run $name ./ll "$@"; timeout 40 $t read $name; }
if [ $n = 1 ]; then
  export SPIKE=35 GODEBUG=gctrace=1
  r a pace=1,del=-1,wt=250,calm=1 140000 110 ""
  export GNICE=1
  PERF=1 SERIES=0 r b pace=1,del=24,cpu=1,gcv=0/1/2/3/4 140000 100 ""
  r c pace=0/1,del=24,wt=0/250,calm=1 140000 120 ""
fi 2>&1 | tail -5
$t next
