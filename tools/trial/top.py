import sys,re,collections
pat=sys.argv[1]; n=int(sys.argv[2]); cum=collections.Counter(); flat=collections.Counter()
for l in open(sys.argv[3] if len(sys.argv)>3 else '/tmp/large/folded'):
    k,v=l.rsplit(' ',1)
    if re.search(pat,k):
        f=[re.sub(r'.*/','',re.sub(r'\[.*\]','',x)) for x in k.split(';')]; flat[f[-1]]+=float(v)
        for x in set(f): cum[x]+=float(v)
print('CUM',', '.join(f'{k} {v:.1f}' for k,v in cum.most_common(n))); print('FLAT',', '.join(f'{k} {v:.1f}' for k,v in flat.most_common(n//2)))
