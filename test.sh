#!/usr/bin/env bash
# Runs every check, or only those named: ./test.sh lint tests
# Needs Go. Spin, gcc, Python and Node.js are installed by apt-get if they are missing. The other tools are pinned in tools/, and fetched on first use.
set -euo pipefail
cd "$(dirname "$0")"

# AWS's SDKs look for credentials at a cloud's metadata address unless they are told not to.
export AWS_EC2_METADATA_DISABLED=true

all=(generated lint models fuzz simulation raced canaries scenarios tests python typescript dynamodb openapi)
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
  go vet -C bench/peers ./... # It is a module of its own, which imports this one.
}

check_models() {
  JOBS=${JOBS:-$(((cores + 3) / 4 + 1))} model/check quick
}

# Bounded by a count of inputs, so that a slow machine does the same work. Most of a target's time goes into building and starting it,
# so several run at once, with two workers each.
check_fuzz() {
  export -f fuzz_target
  grep -rE --include='*_test.go' -o '^func Fuzz\w+' . | sort | sed 's/:func//' |
    xargs -n 2 -P $(((cores + 5) / 6)) bash -c 'fuzz_target "$@"' -
}

fuzz_target() {
  local file=$1 target=$2 output status=0
  output=$(go test -run '^$' -fuzz "^$target\$" -fuzztime "${FUZZTIME:-2000x}" -parallel 2 "$(dirname "$file")" 2>&1) || status=1
  printf '%s\n%s\n' "$target" "$(tail -n 20 <<<"$output")"
  return $status
}

# Every test of the simulation. The race detector would slow it tenfold.
check_simulation() {
  go test ./internal/lab/sim -timeout 0 -v -schedules "${SCHEDULES:-700}" | grep -vE '^(=== RUN|=== PAUSE|=== CONT| +--- PASS)'
}

# A schedule has one goroutine. But several side by side share whatever the catalog and the shards keep in their packages, as a node's lanes do.
check_raced() {
  go test -race ./internal/lab/sim -timeout 0 -run 'TestSchedules$' -cpu 4 -first 12 -schedules 12
}

# Only when named, since it takes many minutes: shows that the simulation catches each planted bug.
# One hunt found a check that had stopped checking, and 103 bugs took five minutes on 11 cores. Name it after changing the simulation, the
# checker or a safety rule. See journal/testing/planted-bugs.md.
check_planted() {
  go test ./internal/lab/sim -timeout 0 -v -run Planted -planted
}

# A simulation that has gone blunt passes too. So schedules alone must catch a planted bug for each promise, and for paging, retries, leases,
# old disks, feeds, expiry and stuck copies. Each of these shows within a few seeds, however a change shifts those.
check_canaries() {
  local IFS='|' bugs=(
    stale-cached-record follower-denies-owner ignore-tokens skip-read-check query-ignores-spread path-not-followed
    local-entry-not-moved retry-applies-twice close-not-hidden no-restart-rule feed-tail-has-a-gap expiry-not-inherited
    pull-cursor-cut-short feed-trimmed-too-soon feed-lists-nothing-hidden
  ) bug
  for bug in "${bugs[@]}"; do ls "internal/lab/sim/testdata/planted/$bug.txt" >/dev/null; done
  go test ./internal/lab/sim -timeout 0 -v -run "TestPlantedBugs/^(${bugs[*]})\$" -planted -by-schedules -hunt-schedules 400 | grep -v '^=== '
}

# The catalog's tests and the scenarios also run in one goroutine each. Under the race detector they would starve the clusters of `tests`.
check_scenarios() {
  go test ./internal/shard/catalog ./internal/shard/scenarios
}

# Every other package. Many tests start clusters of processes, whose leaders change if they are starved, so each package gets eight cores.
check_tests() {
  # That limit would hold for the compiler too, so everything is compiled first, on all cores.
  go list -race -test -deps -export ./... >/dev/null
  # The two longest begin first. They then run beside the light unit tests, and nobody waits for them in the end.
  go list ./test/durability ./test/cli ./... | grep -vE '/internal/(lab/sim|shard/catalog|shard/scenarios)$' |
    xargs go test -race -timeout 30m -p $(((cores + 7) / 8))
}

# Makes a Python that has the tools, and the client as a user would install it.
install_python() {
  [[ -x .data/venv/bin/pip ]] || python3 -m venv .data/venv
  .data/venv/bin/pip install --quiet --disable-pip-version-check -r tools/python/requirements.txt ./clients/python
}

use_python() {
  PATH=$PWD/.data/venv/bin:$PATH
}

check_python() {
  use_python
  ruff check .
  ruff format --check .
  mypy --strict --cache-dir .data/mypy clients/python/src clients/python/tests bench/*.py bench/fleet/*.py
  tools/with-cluster python -m unittest discover clients/python/tests
}

check_typescript() { tools/with-cluster clients/typescript/check; }

check_dynamodb() {
  use_python
  tools/with-cluster python -m unittest discover test/dynamodb
  cp -R test/dynamodb/javascript .data/ # The packages stay out of the tree that other checks walk.
  npm ci --prefix .data/javascript --ignore-scripts --no-audit --no-fund --loglevel error
  tools/with-cluster node --test .data/javascript/sdk.test.mjs
}

check_openapi() {
  use_python
  tools/with-cluster test/openapi/check
}

# Installs what the named checks lack, before any has taken time.
install_for() {
  local checks=" $* " missing=() as_root=()
  [[ $checks != *" models "* ]] || command -v spin >/dev/null || missing+=(spin)
  # Spin's verifiers and the race detector need a C compiler.
  [[ ! $checks =~ \ (models|tests)\  ]] || gcc -E -include stdio.h - </dev/null &>/dev/null || missing+=(gcc libc6-dev)
  [[ $checks != *" tests "* ]] || command -v curl >/dev/null || missing+=(curl)
  [[ ! $checks =~ \ (python|dynamodb|openapi)\  ]] || python3 -c 'import ensurepip' 2>/dev/null || missing+=(python3 python3-venv)
  [[ $checks != *" dynamodb "* && $checks != *" typescript "* ]] || command -v npm >/dev/null || missing+=(nodejs npm)
  ((${#missing[@]})) || return 0
  echo "=== installing ${missing[*]}"
  ((EUID == 0)) || as_root=(sudo)
  if ! { command -v apt-get >/dev/null && "${as_root[@]}" apt-get update -qq &&
    "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "${missing[@]}"; }; then
    echo "could not install ${missing[*]} (as Debian names them): install them, or name only checks that do without" >&2
    exit 2
  fi
}

run() {
  echo "=== $1"
  SECONDS=0
  "check_$1"
  echo "=== $1 passed in ${SECONDS}s"
}

# Runs checks side by side, and notes those that fail. The output of all but the first is shown when they have ended.
run_together() {
  local names=("$@") pids=() i logs
  logs=$(mktemp -d)
  for i in "${!names[@]}"; do
    if ((i == 0)); then run "${names[i]}" & else run "${names[i]}" >"$logs/$i" 2>&1 & fi
    pids+=($!)
  done
  for i in "${!names[@]}"; do
    wait "${pids[i]}" || failed+=("${names[i]}")
    ((i == 0)) || cat "$logs/$i"
  done
  rm -r "$logs"
}

if (($#)); then
  stages=("$@")
elif ((cores >= 16)); then
  # Tests on real clusters have deadlines, so they do not run beside the checks that take every core.
  stages=(generated "lint models simulation raced canaries scenarios" "fuzz python typescript dynamodb openapi" tests)
else
  stages=("${all[@]}")
fi
for name; do
  declare -F "check_$name" >/dev/null || { echo "no check named $name; there are: ${all[*]} planted" >&2; exit 2; }
done
install_for "${stages[@]}"
[[ ! " ${stages[*]} " =~ \ (python|dynamodb|openapi)\  ]] || install_python
failed=()
for stage in "${stages[@]}"; do
  read -ra together <<<"$stage"
  run_together "${together[@]}"
done
((${#failed[@]} == 0)) || { echo "=== FAILED: ${failed[*]}" >&2; exit 1; }
