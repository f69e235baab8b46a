#!/usr/bin/env python3
"""Prints the timeline of each fault in a folder of traces, and the slow lookups by cause. -v prints more."""
import sys,glob,collections as C
V='-v' in sys.argv; SH='-short' in sys.argv
ev=[]
for f in glob.glob(sys.argv[1]+'/*.trace'):
    L=[l.split() for l in open(f) if l.endswith('\n')]
    who=next(('n'+l[2] for l in L if l[1]=='iam'),'gen')
    ev+=[(int(l[0])/1000,who,l[1],l[2:]) for l in L]
ev.sort(key=lambda e:e[0])
def q(xs):
    xs=sorted(xs)
    if SH and xs: return '%.0f/%.0f/%.0f'%(xs[0],xs[len(xs)//2],xs[-1])
    return '%d:%.0f/%.0f/%.0f/%.0f'%(len(xs),xs[0],xs[len(xs)//2],xs[len(xs)*9//10],xs[-1]) if xs else '-'
ST='cpu leader disk record index replicas shards other work'.split()
def causes(a,b,name):
    W=[e for e in ev if a<=e[0]<b]
    ops=[int(e[3][1])/1000 for e in W if e[2]=='op' and int(e[3][1])>10000]
    late=[int(e[3][0])/1000 for e in W if e[2]=='late' and int(e[3][0])>10000]
    fl=[int(e[3][0])/1000 for e in W if e[2]=='floor' and int(e[3][0])>10000]
    c=C.defaultdict(list)
    for e in W:
        if e[2]=='call' and int(e[3][2])>10000:
            st=[s for s in e[3][3:] if '@' in s]; att=[s for s in e[3][3:] if s.startswith('att')]
            k='login' if 'true' in e[3][1] else 'page'
            if len(st)>2: k+='-retried'
            elif att and int(att[0].split(',')[2])<int(e[3][2])/2 and att[0].split(',')[2]!='0': k+='-att'+att[0][4:].split(',')[0]
            else: k='at'+st[0][1:].split('@')[0]
            c[k].append(int(e[3][2])/1000)
    s=C.Counter()
    for e in W:
        if e[2]=='srv' and int(e[3][1])>10000:
            st=[int(x.strip('[]')) for x in e[3][2:]]; s[e[1]+ST[st.index(max(st))]]+=1
    print(name,'ops',len(ops),q(ops),'late',len(late),'floor',len(fl),'|',' '.join('%s=%d'%(k,len(v)) for k,v in sorted(c.items(),key=lambda x:-len(x[1]))[:4 if SH else 7]),'| srv',' '.join('%s=%d'%x for x in s.most_common(3 if SH else 6)))
faults=[e for e in ev if e[2] in('KILL','FREEZE')]
seen=set(); slow=next((e[3][0] for e in ev if e[2]=='STAGE' and 'fifth' in e[3]),'')
for t0,_,what,(n,) in faults:
    W=[(e[0]-t0,)+e[1:] for e in ev if t0<=e[0]<t0+1200]
    if not any(e[2]=='elected' for e in W) or what=='KILL' and n in seen and slow: continue
    seen.add(n) if slow else 0
    print(what,n)
    T=lambda f:q([e[0] for e in W if f(e)])
    print(' down',T(lambda e:e[2]=='peer' and 'down=true' in e[3]),'told',T(lambda e:e[2]=='peer' and 'suspect=true' in e[3]),'clients',T(lambda e:e[2] in('linkfail','suspect')),'gone',T(lambda e:e[2]=='gone'))
    print(' campaign',T(lambda e:e[2]=='campaign'),'elected',T(lambda e:e[2]=='elected'),'leads',T(lambda e:e[2]=='leads'),'ix',T(lambda e:e[2]=='leads' and e[3][1]=='INDEX'))
    print(' first',T(lambda e:e[2]=='first'),'warm',T(lambda e:e[2]=='warm'),'held',sum(int(e[3][0][5:]) for e in W if e[2]=='warm'))
    R=[e for e in W if e[2]=='call' and len([s for s in e[3] if '@' in s])>2]
    for k in ('false',) if SH else ('true','false'): print(' retried','login' if k=='true' else 'page','end',q([e[0] for e in R if k in e[3][1]]),'took',q([int(e[3][2])/1000 for e in R if k in e[3][1]]))
    if SH and what=='FREEZE' and slow: continue
    causes(t0,t0+300,' 0-.3s')
    if what=='KILL': causes(t0+300,t0+10000,' .3-10s'); causes(t0-7000,t0-3000,' before')
    print(' turns>8',*['%s@%d:%d'%(e[1],e[0],int(e[3][0])//1000) for e in W if e[2]=='turn' and e[0]<150 and int(e[3][0])>8000 and e[1]!=slow][:8])
    if what=='KILL' and not SH:
        for e in sorted((e for e in W if e[2]=='call' and e[0]<400),key=lambda e:-int(e[3][2]))[:40:13]: print('  %.0f'%e[0],e[3][1][6],*[x[:-3] if '@' in x else '' for x in e[3][3:]])
    if V:
        print(' turns',[(round(e[0]),e[1],int(e[3][0])//1000) for e in W if e[2]=='turn' and e[0]<250])
        for e in sorted((e for e in W if e[2]=='call' and e[0]<400),key=lambda e:-int(e[3][2]))[:60:5]: print('  %.0f'%e[0],*e[3])
        for s in range(-8,10): causes(t0+1000*s,t0+1000*s+1000,'  s%d gc=%s'%(s,','.join(e[1] for e in ev if e[2]=='gc' and 0<=e[0]-t0-1000*s<1000))) if what=='KILL' else 0

S=[e for e in ev if e[2]=='STAGE']
if S:
    z=S[0][0]-3000; N=lambda k,s,f=lambda e:1:sum(1 for e in B[s] if e[2]==k and f(e))
    B=C.defaultdict(list)
    for e in ev: B[int((e[0]-z)//1000)].append(e)
    print('slow',slow,*['%s@%.1f'%(e[3][-1],(e[0]-z)/1000) for e in S],'noisy',sum(e[2]=='noisy' for e in ev))
    print('s:ops>10ms/late/calls(gc)',*['%d:%d/%d/%d%s'%(s,N('op',s,lambda e:int(e[3][1])>10000),N('late',s,lambda e:int(e[3][0])>10000),N('call',s,lambda e:int(e[3][2])>10000),'(%s)'%''.join(e[1][-1] for e in B[s] if e[2]=='gc') if N('gc',s) else '') for s in range(10,23) if SH or N('op',s)])
    for e in S:
        if 'cut' in e[3]: causes(e[0]+1500,e[0]+4000,'cut')
