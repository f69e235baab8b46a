#!/usr/bin/env bash
# Runs the mix on three nodes on this machine, each with memory for a fifth of its data.
#
#   bench/large.sh BINARY RATE [DURATION [BENCH FLAGS]]
#
# It loads 40 million records into a temporary directory, which takes a few minutes and 45 GB, and then runs for DURATION,
# by default ten minutes. A run adds about 1 GB for each million operations. Further flags go to both steps, and may
# override the sizes. They must then set --memory-cap too, as these do:
#
#   --accounts 400000 --orders 4600000 --merchants 40000 --record-bytes 2000 --memory-cap 2100MiB
set -euo pipefail

usage="usage: $0 BINARY RATE [DURATION [BENCH FLAGS]]"
binary=$(realpath -e "${1:?$usage}")
rate=${2:?$usage}
duration=${3:-10m}
shift $(($# < 3 ? $# : 3))

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

flags=(
  --nodes 3 --dir "$work" --seed "$((RANDOM * 32768 + RANDOM + 1))" --memory-cap 2288MiB
  --accounts 3000000 --orders 37000000 --merchants 300000
  --account-shards 10 --order-shards 90 --email-shards 18 --merchant-shards 36
  "$@"
)

# The load is not measured, and is quicker with more memory.
"$binary" bench load "${flags[@]}" --audit=false --restore-load --memory-cap 0 -- --memory 8GiB
"$binary" bench steady "${flags[@]}" --loaded --unchanged --rate "$rate" --warmup 15s --duration "$duration"
