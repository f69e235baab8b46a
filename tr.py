import glob,re,sys
ev=[]
for f in glob.glob(sys.argv[1]+'/logs/*.log'):
    for l in open(f):
        m=re.match(r'time=\S+T\d+:(\d+):([\d.]+)Z level=\w+ msg=("[^"]*"|\S+)(.*)',l)
        if m:
            k=re.search(r'kind=(\w+)',m[4]); ev.append((int(m[1])*60+float(m[2]),m[3][1:28].strip('"')+' '+(k[1] if k else f[-6:-4])))
ev.sort();g={};out=[]
for t,k in ev:
    if k not in g or t-g[k][-1]>1: g[k]=[];out.append((k,g[k]))
    g[k].append(t)
for k,v in out:
    if v[0]>ev[0][0]+8 and 'CATA' not in k: print(f"{int(v[0]//60)}:{v[0]%60:06.3f} med {v[len(v)//2]%60:.3f} last {v[-1]%60:.3f} n={len(v)} {k}")
