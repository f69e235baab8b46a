import sys,re
T=[]
for l in open(sys.argv[1]):
    w=l.split()
    if w[:2]==['second','answered']: T.append((w,[]))
    elif T and w and re.fullmatch(r'[+-]\d+',w[0]) and len(w)==len(T[-1][0]): T[-1][1].append(w)
for h,rows in T:
    if len(rows)<20: continue
    for k in 'list','close','floor':
        if k in h: print(k,' '.join((f"|{i}|" if i%10==0 else '')+('E' if r[h.index(k)]=='error' else '%.0f'%float(r[h.index(k)])) for i,r in enumerate(rows)))
