import sys,collections as C
L=[l.split() for l in open(sys.argv[1])]
last=[int(t) for t,n,v in L if n=='destwait']
t0=min(last)-500; B=C.defaultdict(lambda:C.defaultdict(list))
for t,n,v in L:
    if t0<=int(t)<max(last)+500: B[(int(t)-t0)//500][n].append(float(v))
print('t krows jobs job rest dest share wait delay behind eng fail')
for k in sorted(B):
    b=B[k]; m=lambda n: sum(b[n])/max(len(b[n]),1); md=lambda n: sorted(b[n] or [0])[len(b[n])//2]
    print(f"{k/2} {sum(b['rows'])/1e3:.0f} {len(b['job'])} {m('job'):.0f} {m('rest'):.0f} {m('destwait'):.0f} {md('share'):.2f} {md('wait'):.1f} {md('delay'):.2f} {len(b['behind'])} {len(b['engine'])} {len(b['failed'])}")
