#!/bin/bash
# THROWAWAY. The quiet machine runs this many times, and shows the last 2,000 characters of each.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n
cd ../candidate; t=tools/trial/long.py
r() { name=$1; export LLK=$2; shift 2; timeout 230 $t run $name ./ll "$@"; timeout 40 $t read $name; }
if [ $n = 1 ]; then
  export SPIKE=28
  r a room=2 125000 180 ""
  r b room=3,way=1/0 140000 150 ""
fi 2>&1 | tail -5
$t next
