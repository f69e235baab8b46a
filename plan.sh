n=$(cat ../n 2>/dev/null || echo 0); echo $((n+1)) > ../n
A=$(realpath ../nocgo) B=$(realpath ../cgo); r() { ./trial.py run "$@" >/dev/null; }
export WARM=10
case $n in
0) FLAT=12 r nocap $A 50000 14 --memory=8GiB; FLAT=20 r base $A 20000 14;;
1) FLAT=45 r base $A 50000 16;;
2) FLAT=25 r cgo $B 50000 16; r cgo+cache $B 50000 16 CACHE=300;;
3) r cgo+procs0 $B 50000 16 PROCS=0; r cgo+lanes4 $B 50000 16 --lanes=4;;
4) r cgo+flush $B 50000 16 FLUSH=150;;
5) FLAT=30 r all $B 70000 16 FLUSH=200 CACHE=300 MALLOC_ARENA_MAX=16 --lanes=4 --memory=1600MiB;;
esac
./trial.py next
