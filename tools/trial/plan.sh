#!/bin/bash
# THROWAWAY. The quiet machine runs this many times, and shows the last 2,000 characters of each.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n
cd ../candidate; t=tools/trial/long.py
r() { name=$1; export LLK=$2; shift 2; timeout 170 $t run $name ./ll "$@"; timeout 40 $t read $name; }
if [ $n = 1 ]; then
  export SERIES=0
  r a pace=600,gcv=0/1/2/3/4 110000 100 ""
  r b nice=0/10,pace=0/600/900,fly=2/8,grp=2000/1000,hurry=3/100,linger=1/0,copy=99999/8000,again=0/1 110000 120 ""
  SERIES=1 SPIKE=45 r c nice=10,fly=8,pace=600/900,copy=8000 140000 70 ""
  r d nice=0/10,linger=1/0,fly=2/8 12000 30 "--accounts 100000 --orders 200000"
fi 2>&1 | tail -5
$t next
