import sys,re,glob,json,collections,datetime
d=sys.argv[1]; out=open(d+'.out').read()
ev=[(int(a),float(s),w) for a,s,w in re.findall(r'(\d{13}) at ([\d.]+) s (.*)',out)]
L=[]
for f in glob.glob(d+'/logs/*'):
    n=re.search(r'n\d+',f.split('/')[-1]); n=n[0] if n else f
    for l in open(f,errors='replace'):
        kv=dict(re.findall(r'([\w.]+)=("[^"]*"|\S+)',l))
        if 'TRACE' in l: L.append((int(kv['at']),n,re.search(r'TRACE (\w+)',l)[1],kv))
        elif 'time' in kv: L.append((int(datetime.datetime.fromisoformat(kv['time'].replace('Z','+00:00')).timestamp()*1000),n,kv['msg'].strip('"'),kv))
L.sort(key=lambda x:x[0])
t0=ev[0][0]-ev[0][1]*1000 if ev else L[0][0]
for l in out.splitlines():
    if re.match(r'\w+, \d+ to|  refusals:|  leaders:|by_status is|\d+ errors|\w+: \d+ ops',l) or re.search(r'<=|>=|_s ',l): print(re.sub(' +',' ',l)[:170].replace('election/','e/').replace('hand_over','ho'))
print('EVENTS',[(s,w) for _,s,w in ev])
print('ODD',' '.join(f"{(t-t0)/1000:.1f}:{n}:"+('SICK:'+kv.get('sign','') if 'far slower' in m else 'NOISY' if 'peers stall' in m else 'well' if 'as quick' in m else 'quiet' if 'longer stall' in m else 'detour') for t,n,m,kv in L if re.search('far slower|stall often|as quick|way of',m))[:700])
def rng(x): return f"{len(x)}:{x[0]}/{x[len(x)//2]}/{x[-1]}" if x else '-'
for at,s,w in ev:
    if not re.search('frozen|killed|cut off',w): continue
    W=[(t-at,n,m,kv) for t,n,m,kv in L if 0<=t-at<1500]
    print('##',w,'down',[f"{n}>{kv['node']}@{t}" for t,n,m,kv in W if m=='a peer is down'][:8],'reset',rng([t for t,n,m,kv in W if 'no connection' in m]))
    for k in 'BASE','INDEX': print(k,rng([t for t,n,m,kv in W if m=='led' and kv['kind']==k]),end=' ')
    print('warm',[f"{n}s{kv['shard']}@{t}+{kv['since']}l{kv['last']}u{kv['unheard']}h{kv['held']}" for t,n,m,kv in W if m=='warm'][-8:])
    S=[(t,n,kv) for t,n,m,kv in W if m=='slow call' and kv.get('op')=='query']
    print('slow',[f"{n}@{t} s{kv.get('shard')} "+' '.join(k.replace('stage.','')+'='+v[:5] for k,v in kv.items() if k=='took' or k.startswith('stage') and re.match(r'\d\d+\.\d*ms|[\d.]+s$',v)) for t,n,kv in S][:5])
for i,(at,s,w) in enumerate(ev):
    if not re.search('frozen|killed|cut off|fifth',w): continue
    end=min([a for a,_,x in ev[i+1:] if re.search('frozen|killed|cut off|fifth',x)]+[1e20])
    M=collections.defaultdict(list);G={}
    for t,n,m,kv in L:
        if m=='give': G[kv['shard']]=kv['why']
        if m=='led' and at<=t<end: M[kv['shard']].append(f"{(t-t0)/1000:.0f}:{n}/p{kv['pref']}/{G.get(kv['shard']) if kv['why']=='hand_over' else kv['why']}")
    X=[(k,v) for k,v in M.items() if len(v)>2]
    print('MOVES',w,len(X),X[:2],X[-1:])
