#!/usr/bin/env bash
# Draws results/p99.svg, and the tables in this folder's README and the repository's, from results/peers.csv.
set -euo pipefail
cd "$(dirname "$0")"

# Replaces the table that follows the comment which names this script.
put() {
  local text
  text=$(TABLE=$2 awk '
    old && /^\|/ { next }
    { old = 0; print }
    /^<!-- bench\/redraw.sh/ { print ENVIRON["TABLE"]; old = 1 }' "$1")
  echo "$text" >"$1"
}

all=$(go run -C peers . plot ../results/peers.csv ../results/p99.svg)
headline=$(go run -C peers . headline ../results/peers.csv)
put README.md "$all"
put ../README.md "$headline"
