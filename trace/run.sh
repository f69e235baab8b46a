#!/bin/bash
# One step for each call; every call prints the next part of the digest.
mkdir -p /tmp/tr; n=$(cat /tmp/tr/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/tr/n
here=$(cat /tmp/tr-here); cd $here; d=/tmp/tr/r$n
step=$(sed -n "$((n+1))p" trace/steps)
if [[ -n $step ]]; then
  echo "=== $step" >> /tmp/tr/digest
  timeout 250 /tmp/ll bench ${step%%::*} --audit=false --seconds --dir $d --json $d.json -- --log-slow 40ms ${step#*::} > $d.out 2>&1
  python3 trace/digest.py $d >> /tmp/tr/digest 2>&1
  python3 trace/seconds.py $d.out >> /tmp/tr/digest 2>&1
  rm -rf $d
fi
at=$(cat /tmp/tr/at 2>/dev/null || echo 0)
tail -c +$((at+1)) /tmp/tr/digest | head -c 1950 > /tmp/tr/part; echo $((at+$(wc -c < /tmp/tr/part))) > /tmp/tr/at; cat /tmp/tr/part
