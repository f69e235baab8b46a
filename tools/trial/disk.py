#!/usr/bin/env python3
"""disk.py NAME BINARY SECONDS [VAR=value...]: runs the main job under a trace of the disk, and writes NAME.txt.
It takes the disk to serve one request at a time. A request's time runs from its issue, or the end of the one before."""
import sys,re,json,subprocess as sp,collections as C,os,tempfile,threading,time,glob,shutil
name,binary,secs=sys.argv[1:4]; env=dict(a.split('=') for a in sys.argv[4:])
d=tempfile.mkdtemp(); data=f'/dev/shm/disk-{os.getpid()}.data'; off=time.time()-time.monotonic()
ino={}; longs=[]; gcs=[]; cpu=[]; done=threading.Event()
def watch():
    seen={}
    while not done.wait(.5):
        c=list(map(int,open('/proc/stat').readline().split()[1:9])); cpu.append((time.monotonic(),sum(c),c[7]))
        for root,_,files in os.walk(d):
            for b in files:
                try:
                    if b=='log.end' or b.endswith('.log') and b[0]=='0': ino[str(os.stat(root+'/'+b).st_ino)]='end' if b=='log.end' else 'seg'
                    elif b.endswith('.log'):
                        f=open(root+'/'+b,errors='replace'); f.seek(seen.get(root+b,0)); t=f.read(); seen[root+b]=f.tell()
                        longs.extend(x.split()[1:] for x in t.splitlines() if x.startswith('LONG') and len(x.split())==6)
                        if re.search(r'^gc \d',t,re.M): gcs.append(time.monotonic()-.3)
                except OSError: pass
w=threading.Thread(target=watch); w.start()
if 'STACKS' in env: stacks=sp.Popen(['perf','record','-q','-k','CLOCK_MONOTONIC','-C','0-20','-F','99','-g','-D','3000','-o','/dev/shm/disk-stacks.data','sleep',str(int(secs)+8)])
sp.run(['perf','record','-q','-a','-k','CLOCK_MONOTONIC','-m','1024','-o',data,'-e','block:block_rq_issue,block:block_rq_complete,block:block_bio_queue,ext4:ext4_sync_file_enter,ext4:ext4_sync_file_exit,ext4:ext4_writepages','--',
  binary,'bench','steady','--rate',env.get('RATE','100000'),'--duration',secs+'s','--audit=false','--restore-load','--json',d+'/r.json'],env={**os.environ,**env,'TMPDIR':d,'GODEBUG':'gctrace=1'},stdout=open(d+'/out','w'),stderr=sp.STDOUT)
done.set(); w.join(); sys.stdout=open(name+'.txt','w'); print('==',name,open(d+'/out').read().splitlines()[-1])
r=json.load(open(d+'/r.json')); r=(r.get('runs') or [r])[0]; shutil.rmtree(d); t0=r['start']-off; N=len(r['series'])
json.dump(dict(t0=t0,longs=longs,r=r),open(name+'.json','w'))
cur={}; bio={}; iss={}; last=0; ent={}
S=[C.defaultdict(lambda:[0,0,0.0,0.0]) for _ in range(N)]; Y=[C.defaultdict(list) for _ in range(N)]
for l in sp.Popen(['perf','script','-i',data,'-F','tid,time,event,trace'],stdout=sp.PIPE,stderr=sp.DEVNULL,text=True).stdout:
    f=l.split(); tid=f[0]; t=float(f[1][:-1]); e=f[2]; s=int((t-t0)//1)
    if e=='ext4:ext4_writepages:': cur[tid]=ino.get(f[6],'sst')
    elif e=='ext4:ext4_sync_file_enter:': ent[tid]=(t,ino.get(f[6],'sst'))
    elif e=='ext4:ext4_sync_file_exit:':
        if tid in ent and 0<=s<N: Y[s][ent[tid][1]].append(t-ent[tid][0])
    elif e=='block:block_bio_queue:': bio[f[5]]=cur.get(tid,'seg')
    elif e=='block:block_rq_issue:':
        m=re.search(r'\) (\d+) \+ (\d+)',l); k=f[4]
        c='flush' if k.startswith('F') and m[2]=='0' else 'discard' if 'D' in k else 'read' if k[0]=='R' else 'meta' if 'M' in k else bio.get(m[1],'sst')
        if c=='seg' and int(m[2])==512: c='zeros'
        iss['F' if c=='flush' else m[1]]=(t,c,int(m[2])*512)
    elif e=='block:block_rq_complete:':
        m=re.search(r'\) (\d+) \+ (\d+)',l); x=iss.pop('F' if f[4]=='FF' else m[1],None)
        if not x: continue
        sv=t-max(x[0],last); last=t
        if 0<=s<N: a=S[s][x[1]]; a[0]+=1; a[1]+=x[2]; a[2]+=sv; a[3]=max(a[3],sv)
os.remove(data)
K=['seg','end','zeros','sst','meta','flush','discard']
def p99(s,ks): return max((v.get('p99_ms') or 9999 for k,v in r['series'][s]['waits'].items() if k in ks),default=0)
def steal(a,b):
    a,b=(min(cpu,key=lambda c:abs(c[0]-t0-x)) for x in (a,b)); return 100*(b[2]-a[2])/max(1,b[1]-a[1])
W=[p99(s,('create','close','update','signup')) for s in range(N)]; G={int(t-t0) for t in gcs}
def row(label,ss):
    n=len(ss); y=sorted(v for s in ss for v in Y[s]['seg']) or [0]; T=lambda k,i:sum(S[s][k][i] for s in ss)/n
    worst=max((S[s][k][3],k) for s in ss for k in K); med=lambda v:sorted(v)[n//2]
    print(label,f"w{med([W[s] for s in ss]):.0f} t{med([p99(s,('token_list',)) for s in ss]):.0f} g{med([p99(s,('late',)) for s in ss]):.0f} st{sum(steal(s,s+1) for s in ss)/n:.1f}",
      *(f"{T(k,0):.0f}/{T(k,1)/1e6:.0f}/{T(k,2)*1e3:.0f}" if T(k,0) else '-' for k in K),f"y{y[len(y)//2]*1e3:.1f}/{y[int(len(y)*.99)]*1e3:.0f}/{y[-1]*1e3:.0f} {worst[1][:3]}{worst[0]*1e3:.0f}",*(f'{k[0]}{k[-1]}{max(v):.0f}x{len(v)}' for k in ('cycle','nap','sleep','queue','sync') if (v:=[float(x[4])*1e3 for x in longs if x[0]==k and int((float(x[3])-t0)//1) in ss])))
print('n/MB/ms:',*K,'; over 25:',sum(x>25 for x in W),'with gc:',sum(W[s]>25 for s in G if 0<=s<N),'gcs:',sum(0<=s<N for s in G))
for a in range(0,N,30): row(f'{a}+',range(a,min(a+30,N)))
for s in sorted(sorted(range(N),key=lambda s:-W[s])[:int(env.get('WORST',30))]): row(f"{s}{'G'*(s in G)}",[s])
if 'STACKS' in env:
    stacks.wait(); L=C.defaultdict(list); U=C.defaultdict(C.Counter); F=C.Counter(); n=0; tot=0
    for k,pid,tid,t,took in longs:
        if k=='cycle' and float(took)>.012 and 0<float(t)-t0<N: L[tid].append((float(t)-float(took),float(t))); tot+=float(took)
    kinds=dict(zeros='keepAhead',sync=r'raftlog.\(\*Store\).Run|sideSyncer',flush='flushIf',sweep='sweepAsked',merge='mergeAll',compact=r'\(\*DB\).compact',gc='gcBgMark|bgsweep',resident='Refresh',loopread=r'\(\*space\).(Get|Scan)',loop=r'Loop\).drive',kworker='worker_thread',idle='do_idle',other='')
    for blk in sp.run(['perf','script','-i','/dev/shm/disk-stacks.data','-F','tid,time,ip,sym'],capture_output=True,text=True).stdout.split('\n\n'):
        l=blk.strip().split('\n'); h=l[0].split()
        if len(h)<2 or not 0<=(t:=float(h[1][:-1]))-t0<N: continue
        U[int(t-t0)//60][next(k for k,v in kinds.items() if re.search(v,blk))]+=1
        if any(x<t<y for x,y in L.get(h[0],())): n+=1; F.update({x.split()[-1].split('/')[-1] for x in l[1:]})
    os.remove('/dev/shm/disk-stacks.data')
    for m,u in U.items(): print('us/op',m,*(f'{k}={u[k]/99/min(60,N-60*m)*10:.1f}' for k in kinds if k!='idle'))
    print(f'cycles over 12 ms: {tot:.1f} s, on CPU {n/99:.1f}:',*[f'{f[-22:]}:{c}' for f,c in F.most_common() if re.search('pebble|runtime.(gc|wb|bulk|mall|memclr)|fault|raftlog|Tick$|Save|Evac|drive',f)][:22])
print('flushes:',*(f'{float(x[3])-t0:.0f}:{float(x[4]):.0f}' for x in longs if x[0]=='flush' and x[1]==longs[0][1]))
print('w:',*(f'{x:.0f}' for x in W))
