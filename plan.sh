n=$(cat ../n 2>/dev/null || echo 0); echo $((n+1)) > ../n
A=$(realpath ../nocgo) B=$(realpath ../cgo); r() { ./trial.py run "$@" >/dev/null; }
export WARM=10
case $n in
0) FLAT=12 r nocap $A 50000 14 --memory=8GiB; FLAT=20 r base $A 20000 14 FLUSH=76;;
1) FLAT=40 r base $A 50000 16 FLUSH=76;;
2) FLAT=25 r cgo $B 50000 16 FLUSH=76; r cgo+flush $B 50000 16;;
3) r +procs0 $B 50000 16 PROCS=0; r +lanes4 $B 50000 16 --lanes=4;;
4) r +mem $B 50000 16 --memory=1700MiB CACHE=300 MALLOC_ARENA_MAX=16;;
5) FLAT=30 r all $B 75000 16 CACHE=300 MALLOC_ARENA_MAX=16 --lanes=5 --memory=1700MiB;;
esac
./trial.py next
