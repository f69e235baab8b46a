set -e
CGO_ENABLED=0 go build -o ../nocgo ./cmd/ledgerline; A=$(realpath ../nocgo)
go build -tags netgo,osusergo -ldflags '-extldflags=-static' -o ../cgo ./cmd/ledgerline &
(export TINY=1 D=$(realpath ..)/tiny WARM=2; ./trial.py load $A; ./trial.py run t $A 2000 6; cat $D/report; grep -q 'kernel) [a-z]' $D/report; grep -q 'wrong 0' $D/report; rm -rf $D)
[ -z "$1" ] || exit 0
./trial.py load $A; wait; ./trial.py settle $A 20
