#!/bin/bash
grep -m1 -o 'lost at.*' $1; grep -m1 -o '[0-9]* us/op.*' $1; grep -m1 'errors like' $1 | cut -c1-90
awk '/^ +[-+][0-9] /{l=l" "$5; w=w" "$8; e=e" "$3} END{print "list"l; print "close"w; print "err"e}' $1
awk '/times_calm|calm_lookup/{printf "%s ",$2}' $1; echo
awk '/^fine/{if($2>=5&&$2<5.8)f=f" "($6+0); s[int($2)]+=$6/20; g[int($2)]+=$18/20} END{print "fine"f; for(i=0;i<25;i++)printf "%d/%d ",s[i],g[i]; print ""}' $1
python3 $(dirname $0)/tr.py $2 | grep -v 'no conn\|detour\|won' | sed 's/^[0-9]*://; s/med //; s/last //; s/TR //; s/this node //' | head -16
