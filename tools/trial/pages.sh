#!/bin/bash
# Runs the plan at the first call, and prints the next page of its output at each.
if [ ! -e /tmp/disk-pages ]; then
  while read -r name secs env; do python3 tools/trial/disk.py /tmp/$name $PWD/ll $secs $env </dev/null 2>>/tmp/disk-pages; cat /tmp/$name.txt >>/tmp/disk-pages; done <tools/trial/plan
  echo 0 >/tmp/disk-page
fi
p=$(cat /tmp/disk-page); echo $((p + 1)) >/tmp/disk-page
tail -c +$((p * 1900 + 1)) /tmp/disk-pages | head -c 1900
