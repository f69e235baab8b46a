#!/usr/bin/env bash
# Measures some systems in turn on this machine, and prints one line of results/peers.csv for each system and rate.
#
#   bench/compare.sh [SYSTEM[=BINARY]...] [-- FLAGS]
#
# The systems are ledgerline, e3f7414d (version 0.2.0) and postgres, and baseline, citus, mongodb and cassandra if they are named. A version of
# Ledgerline is built from git unless its binary is given. Each rate runs for a minute, or for DURATION=10s. RATES=1000,2000
# replaces the rates, which suit 32 cores, and FLAGS go to every sweep. The sweeps' own output goes to .data/compare/.
# The peers need Debian 12 and root, and MongoDB micromamba. Citus must already be installed.
set -euo pipefail

systems=()
declare -A binaries
while (($#)) && [[ $1 != -- ]]; do
  system=${1%%=*}
  [[ $system =~ ^(ledgerline|e3f7414d|baseline|postgres|mongodb|cassandra|citus)$ ]] ||
    { echo "no system named $system: see the top of $0" >&2; exit 2; }
  [[ $1 != *=* ]] || binaries[$system]=$(realpath -e "${1#*=}")
  systems+=("$system")
  shift
done
flags=("${@:2}")
((${#systems[@]})) || systems=(ledgerline e3f7414d postgres)
cd "$(dirname "$0")/.."
work=$PWD/.data/compare
mkdir -p "$work"

build() {
  local commit=$1
  binaries[$1]=$work/$1
  case $1 in
  ledgerline) CGO_ENABLED=0 go build -o "$work/$1" ./cmd/ledgerline ;;
  e3f7414d | baseline)
    [[ $1 != baseline ]] || commit=$(<bench/BASELINE)
    git archive --prefix=source/ "$commit" | tar -x -C "$work"
    CGO_ENABLED=0 go build -C "$work/source" -buildvcs=false -o "$work/$1" ./cmd/ledgerline
    rm -r "$work/source"
    ;;
  peers) go build -C bench/peers -o "$work/$1" . ;;
  *) binaries[$1]=$work/peers ;;
  esac
}

# Each system's generator gets as many of every 32 CPUs as it needs at that system's highest rate, and the servers
# get the rest. Ledgerline takes 11 by default. The baseline has one client, and cannot set CPUs aside.
measure() {
  local run rates cpus audit=false
  case $1 in
  ledgerline | e3f7414d) run=(bench sweep) rates=30000,100000 audit=true ;;
  baseline) run=(bench sweep) rates=30000 ;;
  postgres) run=(postgres) rates=30000,50000 cpus=6 ;;
  mongodb) run=(mongodb) rates=4000,6000,8000,12000,30000 cpus=4 ;;
  citus) run=(citus) rates=12000,30000 cpus=6 ;;
  cassandra) run=(cassandra) rates=4000,8000,12000 cpus=4 ;;
  esac
  [[ -z ${cpus:-} ]] || run+=(--generator-cpus $(($(nproc) * cpus / 32)))
  local json=$work/$1.json log=$work/$1.log
  rm -f "$json"
  sync # Otherwise this system would share the disk with what the last one wrote.
  SECONDS=0
  if ! "${binaries[$1]}" "${run[@]}" --rates "${RATES:-$rates}" --duration "${DURATION:-60s}" --warmup 2s --audit=$audit \
    --json "$json" "${flags[@]}" &>"$log"; then
    failed=1
    echo "# $1 FAILED: $(tail -c 300 "$log")" >&2
  fi
  [[ ! -f $json ]] || "$work/peers" rows "$1" "$json"
  echo "# $1 took $SECONDS s" >&2
}

for system in peers "${systems[@]}"; do
  [[ -v binaries[$system] ]] || build "$system"
done
failed=0
for system in "${systems[@]}"; do
  measure "$system"
done
exit $failed
