import sys,re,statistics as st
t0=int(sys.argv[1]);n=int(sys.argv[2]);G={}
for l in sys.stdin:
    p=l.replace('error','999').split()
    if l.startswith('sweep'): last=l
    if p and re.fullmatch(r'\+\d+',p[0]) and len(p)>=11: G.setdefault((t0+int(p[0]))//2%n,[]).append([float(x) for x in p[1:]])
print(last[:150])
for g in sorted(G):
    R=G[g];q=lambda i:'/'.join('%.3g'%x for x in st.quantiles([r[i] for r in R],n=4))
    print(g,len(R),'errs',sum(r[1] for r in R),'login',q(2),'close',q(6),'signup',q(8),'over25',sum(r[8]>25 for r in R))
