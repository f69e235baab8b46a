import sys,re,subprocess,collections
p=subprocess.Popen(['go','tool','trace','-d=parsed',sys.argv[1]],stdout=subprocess.PIPE,text=True)
ev=[];cur=None
for l in p.stdout:
    if l.startswith('M='):
        m=re.match(r'M=(\S+) P=(\S+) G=(\S+) (\w+) Time=(\d+) (.*)',l)
        if not m: cur=None; continue
        cur=[int(m[3]),m[4],int(m[5]),m[6],[],m[1],m[2]]; ev.append(cur)
    elif cur and l.startswith('\t') and not l.startswith('\t\t'): cur[4].append(l.split(' @')[0].strip().split('/')[-1])
t0=[e[2] for e in ev if e[1]=='RangeBegin' and 'concurrent mark' in e[3]][0]
name={}
for e in ev:
    if e[4] and 'GoID=%d '%e[0] in e[3]:
        name[e[0]]='LOOP' if any('Loop).drive' in f for f in e[4]) else name.get(e[0]) or e[4][-1][-22:]+'/'+e[4][max(-3,-len(e[4]))][-18:]
for e in ev:
    if e[1]=='Label': name[e[0]]=re.search(r'"(.*)"',e[3])[1]
tr=[]
for e in ev:
    m=e[1]=='StateTransition' and re.match(r'GoID=(\d+) (\w+)->(\w+) Reason="(.*)"',e[3])
    if m: tr.append((e[2],int(m[1]),m[2],m[3],m[4],e[5],e[6]))
run={};since={}
for i,(t,g,a,b,why,M,P) in enumerate(tr):
    if b=='Running':
        run[g]=t
        if g in since:
            s,j,was,w=since.pop(g)
            if t-s>2.5e6:
                print('--- loop',g,'at %.1f for %.1f ms'%((s-t0)/1e6,(t-s)/1e6),w,'| running then:',collections.Counter(name.get(x,x) for x in was).most_common(), '| throughout:',[name.get(x,x) for x in run if run[x]<s+3e5 and x!=g])
                print('   own:',[('%.1f'%((x[0]-s)/1e6),x[3],x[4]) for x in tr[j:i+1] if x[1]==g])
                P0=tr[j][6]; print('   its P:',[('%.2f'%((e[2]-s)/1e6),e[5],name.get(e[0],e[0]),e[3][:42]) for e in ev if s<=e[2]<=t and (e[6]==P0 or 'ProcID=%s '%P0 in e[3])][:7])
    elif a=='Running' and b!='Syscall':
        run.pop(g,0)
        if name.get(g)=='LOOP': since[g]=(t,i,list(run),why)
    elif a=='Running': run.pop(g,0)
