#!/bin/bash
# Runs one system at 12,000 and 50,000 a second, with the generator on CPUs of its own. Further arguments are flags, and RATES replaces the rates.
# The system is ledgerline, postgres, or a commit from before --generator-cpus, such as b829bca or 7519856.
set -euo pipefail
cd "$(dirname "$0")/../.."
system=${1:?usage: $0 ledgerline|postgres|COMMIT [FLAGS]}
flags=(--rates "${RATES:-12000,50000}" --duration 20s --clients 64 "${@:2}")

case $system in
ledgerline)
  CGO_ENABLED=0 go build -o bin/ledgerline ./cmd/ledgerline
  exec bin/ledgerline bench sweep --nodes 9 --generator-cpus $(($(nproc) * 5 / 32)) "${flags[@]}"
  ;;
postgres)
  go build -C bench/peers -mod=mod -o ../../bin/peers . # its versions follow the main module's
  exec bin/peers postgres --generator-cpus $(($(nproc) * 5 / 32)) "${flags[@]}"
  ;;
esac

# An earlier version gives each of its nine nodes a tenth of the CPUs, from the first on, and runs anywhere itself.
# Once it has loaded the data, it and its echo are moved to the CPUs that are left. Go then lowers GOMAXPROCS unaided.
[[ -x bin/$system ]] || bench/compare/build.sh "bin/$system" "$system"
cpus=$(nproc)
spare=$((cpus / 10 * 9))-$((cpus - 1))
exec 3>&1
exec {log}< <(exec "bin/$system" bench sweep "${flags[@]}" 2>&1 >&3)
generator=$!
trap 'kill $generator' INT TERM
while IFS= read -r -u $log line; do
  echo "$line" >&2
  if [[ $line =~ loaded\ ([0-9]+)\ of\ ([0-9]+) && ${BASH_REMATCH[1]} == "${BASH_REMATCH[2]}" ]]; then
    for pid in $generator $(pgrep --parent $generator --full 'bench echo'); do
      taskset --all-tasks --pid --cpu-list "$spare" "$pid" >/dev/null
    done
    echo "moved the generator to CPUs $spare" >&2
  fi
done
wait $generator
