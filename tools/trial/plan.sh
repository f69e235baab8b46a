#!/bin/bash
# THROWAWAY. The quiet machine runs this six times, and shows the last 2,000 characters of each.
n=$(($(cat /tmp/n 2>/dev/null || echo 0) + 1)); echo $n >/tmp/n
cd ../candidate; t() { timeout 280 tools/trial/trial.py run "$@" >/dev/null; }
case $n in
1) KOP=1 SECS=80 t ./ll "" 100000:yield=0/1,hold=0/500,nice=0/10,slice=0/100,light=0/1,range=0/1,lifo=0/1,spread=0/200;;
2) KOP=1 SECONDS_=1 SPIKE=35 SECS=60 t ./ll "" 150000:gaps=3000,hold=0/700,nice=0/10,light=0/1,nocopy=0/1,spread=0/200;;
3) SECS=26 t ./ll --http 100000:full=0/1;;
4) SECS=5 t ./ll --dynamodb 60000:skip 80000;;
5) w=$(grep -o '^150k .* W[0-9.]*/[0-9]*/' /tmp/all | sed 's|.*/\([0-9]*\)/$|\1|'); rate=150000; [ "${w:-99}" -gt 18 ] && rate=125000
   ../start/ll bench steady --rate $rate --duration 180s --audit=false --json /tmp/s.json 2>&1 | grep -v '^ *$' | tail -17 | tr -s ' ' >>/tmp/trial/report
   jq -r '[.series[].waits.signup.p99_ms|round]|map(tostring)|join(" ")' /tmp/s.json >>/tmp/trial/report;;
esac
cat /tmp/trial/report >>/tmp/all
tools/trial/trial.py next
