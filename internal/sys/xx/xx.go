package xx
import ("os";"strconv";"sync";"sync/atomic";"time";"runtime";"strings";"fmt";"slices";"maps";"runtime/metrics")
func N(n string,d int) int { if v,e:=strconv.Atoi(os.Getenv("X_"+n));e==nil{return v};return d}
var Reads atomic.Int64
var mu sync.Mutex
var st=map[[40]uintptr]int{}
var lat []time.Duration
func Miss(t0 time.Time,n int){ d:=time.Since(t0); mu.Lock(); lat=append(lat,d); s:=len(lat)%16==0; mu.Unlock()
 if s { var k [40]uintptr; runtime.Callers(7,k[:]); mu.Lock(); st[k]+=16; mu.Unlock()}}
func init(){ if len(os.Args)<2||os.Args[1]!="node"{return}; go func(){ var g0,a0 uint64; for { time.Sleep(5*time.Second)
 mu.Lock(); s,l:=st,lat; st,lat=map[[40]uintptr]int{},nil; mu.Unlock()
 l=append(l,0); slices.Sort(l); by:=map[string]int{}
 for k,c:=range s { fr:=runtime.CallersFrames(k[:]); all:=""; for {f,m:=fr.Next(); all+=f.Function+" "; if !m{break}}
  n:=""; for _,w:=range []string{"prefetch).Get","prefetch).Scan","space).Get","space).Scan","snapshot).Scan","sweep","ompact","SeekLT","Prev","readFilter","IndexBlock","RangeDel","NewReader","Estimate","ableStats"}{ if strings.Contains(all,w){n+=w+"/"}}
  by[n]+=c}
 o:=""; for _,k:=range slices.Sorted(maps.Keys(by)){o+=fmt.Sprintf(" %s=%d",k,by[k]/5)}
 m:=[]metrics.Sample{{Name:"/gc/cycles/total:gc-cycles"},{Name:"/gc/heap/allocs:bytes"},{Name:"/gc/heap/live:bytes"}}; metrics.Read(m)
 g,a:=m[0].Value.Uint64(),m[1].Value.Uint64()
 fmt.Fprintf(os.Stderr,"XX gc=%d alloc=%dMB/s live=%d reads/s=%d miss/s=%d p50=%v p99=%v%s\n",g-g0,(a-a0)/5>>20,m[2].Value.Uint64()>>20,Reads.Swap(0)/5,len(l)/5,l[len(l)/2].Microseconds(),l[len(l)*99/100].Microseconds(),sched()+hist()+" |"+o); g0,a0=g,a}}()}
var hs=map[string][]time.Duration{}
func H(n string,d time.Duration){mu.Lock();hs[n]=append(hs[n],d);mu.Unlock()}
func hist() (o string){mu.Lock();h:=hs;hs=map[string][]time.Duration{};mu.Unlock()
 for _,k:=range slices.Sorted(maps.Keys(h)){l:=h[k];slices.Sort(l);o+=fmt.Sprintf(" %s(%d)=%d/%d/%d/%d",k,len(l)/5,l[len(l)/2].Microseconds(),l[len(l)*9/10].Microseconds(),l[len(l)*99/100].Microseconds(),l[len(l)-1].Microseconds())};return}
var Phase atomic.Int64
var r0,w0 int64
func sched() string { ds,_:=os.ReadDir("/proc/self/task"); var r,w int64
 for _,d:=range ds { b,_:=os.ReadFile("/proc/self/task/"+d.Name()+"/schedstat"); var x,y int64; fmt.Sscan(string(b),&x,&y); r+=x;w+=y}
 o:=fmt.Sprintf(" ph=%d P=%d cpu=%.1f rq=%.1f",Phase.Load()%4,runtime.GOMAXPROCS(0),float64(r-r0)/5e9,float64(w-w0)/5e9); r0,w0=r,w
 if N("PHASES",0)==1 { Phase.Add(1) }
 return o}
var Wrote atomic.Int64
