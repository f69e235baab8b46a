#!/usr/bin/env bash
# Runs every check, or only those named: ./test.sh lint tests
# Needs Go, gcc, Spin and Python. The tools are pinned in tools/, and fetched on first use.
set -euo pipefail
cd "$(dirname "$0")"

all=(generated lint models fuzz simulation tests python dynamodb openapi)
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

check_generated() {
  local before
  sums() { find . -name '*.pb.go' -exec cksum {} + | sort -k3; }
  before=$(sums)
  go generate ./api
  diff <(echo "$before") <(sums) || { echo "generated code was stale: commit it as it is now"; return 1; }
}

check_lint() { # and gofmt
  go tool -modfile=tools/lint/go.mod golangci-lint run
}

check_models() {
  model/check quick
}

# Bounded by a count of inputs, so that a slow machine does the same work.
check_fuzz() {
  local file target
  grep -rE --include='*_test.go' -o '^func Fuzz\w+' . | sort | while IFS=': ' read -r file _ target; do
    echo "$target"
    go test -run '^$' -fuzz "^$target\$" -fuzztime "${FUZZTIME:-2000x}" "$(dirname "$file")" | tail -n 20
  done
}

# The race detector has nothing to find in one goroutine, and would slow it tenfold.
check_simulation() {
  go test ./internal/lab/sim -timeout 0 -v -run 'Schedules|Replays' -schedules "${SCHEDULES:-500}"
}

# Only when named, since it takes many minutes: shows that the simulation catches each planted bug.
check_planted() {
  go test ./internal/lab/sim -timeout 0 -v -run Planted -planted
}

# Many tests start clusters of processes, so few packages run at once on a small machine.
check_tests() {
  go test -race -timeout 30m -p $(((cores + 3) / 4)) ./...
}

# Puts a Python on the path that has the tools, and the client as a user would install it.
use_python() {
  [[ -x .data/venv/bin/pip ]] || python3 -m venv .data/venv
  PATH=$PWD/.data/venv/bin:$PATH
  pip install --quiet --disable-pip-version-check -r tools/python/requirements.txt ./clients/python
}

check_python() {
  use_python
  mypy --strict --cache-dir .data/mypy clients/python/src clients/python/tests
  tools/with-cluster python -m unittest discover clients/python/tests
}

check_dynamodb() {
  use_python
  tools/with-cluster python -m unittest discover test/dynamodb
}

check_openapi() {
  use_python
  tools/with-cluster test/openapi/check
}

run() {
  echo "=== $1"
  SECONDS=0
  "check_$1"
  echo "=== $1 passed in ${SECONDS}s"
}

# For checks that wait for no clock, and cannot each use a large machine. Each one's output is shown when it has ended.
run_side_by_side() {
  local logs name pids=() failed=0
  logs=$(mktemp -d)
  for name; do
    run "$name" >"$logs/$name" 2>&1 &
    pids+=($!)
  done
  for name; do
    wait "${pids[0]}" || failed=1
    pids=("${pids[@]:1}")
    cat "$logs/$name"
  done
  rm -r "$logs"
  return $failed
}

for name; do
  declare -F "check_$name" >/dev/null || { echo "no check named $name; there are: ${all[*]} planted" >&2; exit 2; }
done
whole=$(($# == 0 && cores >= 8))
(($#)) || set -- "${all[@]}"
for name; do
  case $whole/$name in
  1/models) run_side_by_side models fuzz simulation ;;
  1/fuzz | 1/simulation) ;;
  *) run "$name" ;;
  esac
done
