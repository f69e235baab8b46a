#!/bin/bash
# THROWAWAY. Each argument is CONDITION:SWITCHES:RATES. Prints p50/p99 in ms.
printf '#!/bin/sh\nexec strace -D -f -qq -o /dev/null --seccomp-bpf -e trace=fdatasync -e inject=fdatasync:delay_exit=700 %s/ll "$@"\n' "$PWD" >slow; chmod +x slow
./proxy & trap "kill $!" EXIT
for arm; do
  IFS=: read -r where switches rates <<<"$arm"
  case $where in disk) more=(--binary "$PWD/slow");; net) more=(-- --peer-proxy 127.0.0.1:6999);; *) more=();; esac
  rm -f r.json; sync; s0=$(awk '/^cpu /{print $9}' /proc/stat)
  LL_TRIAL=$switches timeout 60 ./ll bench sweep --accounts 100000 --orders 200000 $EXTRA --rates "$rates" --duration ${D:-5s} --warmup 1s --audit=false --json r.json "${more[@]}" >out.txt 2>&1 || tail -c 200 out.txt
  steal=$(($(awk '/^cpu /{print $9}' /proc/stat) - s0))
  jq -r --arg a "$where:$switches" --arg s $steal 'def w: "\(.p50_ms*100|round/100)/\(.p99_ms*100|round/100)"; "\($a) \(.name) login \(.ops.login|w) list \(.ops.list|w) create \(.ops.create|w) signup \(.ops.signup|w) floor \(.floor|w) us \(.server_cpu_us_per_op|round) wrong \(.wrong_answers) steal \($s)"' r.json
done
