#!/usr/bin/env bash
# Measures some systems in turn on this machine, and prints one line of results/peers.csv for each system and rate.
#
#   bench/compare.sh [SYSTEM[=BINARY]...] [-- FLAGS]
#
# The systems are ledgerline, 07279f2b, baseline, postgres and mongodb, and cassandra and citus if they are named. A version of
# Ledgerline is built from git unless its binary is given. FLAGS go to every sweep, and RATES=1000,2000 replaces the
# rates, which suit 32 cores. The sweeps' own output goes to .data/compare/. The peers need Debian 12, root and
# micromamba. Citus must already be installed.
set -euo pipefail

systems=()
declare -A binaries
while (($#)) && [[ $1 != -- ]]; do
  system=${1%%=*}
  [[ $system =~ ^(ledgerline|07279f2b|baseline|postgres|mongodb|cassandra|citus)$ ]] ||
    { echo "no system named $system: see the top of $0" >&2; exit 2; }
  [[ $1 != *=* ]] || binaries[$system]=$(realpath -e "${1#*=}")
  systems+=("$system")
  shift
done
flags=("${@:2}")
((${#systems[@]})) || systems=(ledgerline 07279f2b baseline postgres mongodb)
cd "$(dirname "$0")/.."
work=$PWD/.data/compare
mkdir -p "$work"

build() {
  local commit=$1
  binaries[$1]=$work/$1
  case $1 in
  ledgerline) CGO_ENABLED=0 go build -o "$work/$1" ./cmd/ledgerline ;;
  07279f2b | baseline)
    [[ $1 != baseline ]] || commit=$(<bench/BASELINE)
    git archive --prefix=source/ "$commit" | tar -x -C "$work"
    CGO_ENABLED=0 go build -C "$work/source" -buildvcs=false -o "$work/$1" ./cmd/ledgerline
    rm -r "$work/source"
    ;;
  *) go build -C bench/peers -o "$work/$1" . ;;
  esac
}

# Each system's generator gets as many of every 32 CPUs as it needs at that system's highest rate, and the servers
# get the rest. This version takes 11 by default. The baseline has one client, and cannot set CPUs aside.
measure() {
  local run rates cpus audit=false
  case $1 in
  ledgerline) run=(bench sweep) rates=12000,30000,60000,100000,125000,150000,175000,200000 audit=true ;;
  07279f2b) run=(bench sweep) rates=12000,30000,50000,60000 cpus=5 ;;
  baseline) run=(bench sweep) rates=2000,12000,30000 ;;
  postgres) run=(postgres) rates=12000,30000,40000,50000 cpus=6 ;;
  mongodb) run=(mongodb) rates=4000,6000,8000,12000,30000 cpus=4 ;;
  citus) run=(citus) rates=6000,12000,20000,30000,40000 cpus=6 ;;
  cassandra) run=(cassandra) rates=4000,8000,12000 cpus=4 ;;
  esac
  [[ -z ${cpus:-} ]] || run+=(--generator-cpus $(($(nproc) * cpus / 32)))
  local json=$work/$1.json log=$work/$1.log
  rm -f "$json"
  sync # Otherwise this system would share the disk with what the last one wrote.
  SECONDS=0
  if ! "${binaries[$1]}" "${run[@]}" --rates "${RATES:-$rates}" --duration 6s --warmup 2s --audit=$audit \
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
