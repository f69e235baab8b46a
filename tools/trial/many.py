#!/usr/bin/env python3
"""One line for each freeze in a folder of traces. Times count from when the second peer missed the node."""
import sys,glob,collections as C,statistics as S,bisect
ev=[]
for f in glob.glob(sys.argv[1]+'/*.trace'):
    ev+=[(int(l[0])/1000,l[1],l[2:]) for l in (l.split() for l in open(f) if l.endswith('\n'))]
ev.sort(key=lambda e:e[0]); ts=[e[0] for e in ev]; R=C.defaultdict(list)
print('variant: down elections | elected leads warm end | slowest >10ms >50ms wslowest late')
for t0,_,(v,) in [e for e in ev if e[1]=='VARIANT']:
    W=[(e[0]-t0,)+e[1:] for e in ev[bisect.bisect(ts,t0):bisect.bisect(ts,t0+390)]]
    D=[e[0] for e in W if e[1]=='peer' and 'down=true' in e[2]]
    if len(D)<2: continue
    d=D[1]; L=lambda k:max([e[0]-d for e in W if e[1]==k],default=0)
    O=[(int(e[2][1])/1000,e[0]) for e in W if e[1]=='op']
    row=[d,sum(e[1]=='elected' for e in W),L('elected'),L('leads'),L('warm'),max([t-d for o,t in O if o>50],default=0),max(O)[0],sum(o>10 for o,_ in O),sum(o>50 for o,_ in O),max([int(e[2][0])/1000 for e in W if e[1]=='write'],default=0),sum(e[1]=='late' for e in W)]
    R[v].append(row)
for v in sorted(R):
    for r in R[v] if '-v' in sys.argv else []: print(v,*['%4.0f'%x for x in r])
    print(v,*['%4.0f'%S.median(c) for c in zip(*R[v])],'median of',len(R[v]))
