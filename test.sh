#!/usr/bin/env bash
# Runs every check, or only those named: ./test.sh lint tests
# Needs Go, gcc and Spin. The Go tools are pinned in tools/, and built on first use.
set -euo pipefail
cd "$(dirname "$0")"

all=(generated lint models fuzz tests)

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

# Many tests start clusters of processes, so few packages run at once on a small machine.
check_tests() {
  go test -race -timeout 30m -p "$((($(getconf _NPROCESSORS_ONLN) + 3) / 4))" ./...
}

(($#)) || set -- "${all[@]}"
for name; do
  declare -F "check_$name" >/dev/null || { echo "no check named $name; there are: ${all[*]}" >&2; exit 2; }
  echo "=== $name"
  SECONDS=0
  "check_$name"
  echo "=== $name passed in ${SECONDS}s"
done
