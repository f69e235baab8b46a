#!/bin/bash
# Each call makes the next few trials.
echo >> /tmp/trials.count
t=./trial.sh
case $(wc -l < /tmp/trials.count) in
1) $t X=1 2ms; $t P=1 2ms; $t "P=1 A=1" 2ms;;
2) $t "P=1 A=1 L=150" 2ms; $t "P=1 A=1 L=150 H=1" 2ms;;
3) $t "P=1 A=1 L=150 H=2" 2ms; $t "P=1 A=1 L=150" 1ms; $t P=64 2ms;;
4) $t "P=1 H=1" 2ms; $t P=1 10us;;
5) $t "P=1 F=4" 2ms; $t TMPDIR=/dev/shm 2ms;;
6) $t X=1 2ms; $t "P=1 A=1 L=150 H=1" 4ms;;
esac
