package report
import ("fmt";"os";"sync/atomic";"time";"strconv")
type fc struct{ n, over, max, failed atomic.Int64 }
var fine [2400][kinds]fc
var fineOver = func() time.Duration { v,_ := strconv.ParseFloat(os.Getenv("FINE_MS"),64); if v==0 {v=5}; return time.Duration(v*1e6) }()
const fb = 50*time.Millisecond
func noteFine(k Kind, from, to time.Duration, failed bool) {
 if from<0 || int(from/fb)>=len(fine) {return}
 c:=&fine[from/fb][k]; c.n.Add(1); lim:=fineOver; if k>=Create&&k<Operations {lim=50*time.Millisecond}
 if to-from>lim {c.over.Add(1)}; if failed {c.failed.Add(1)}
 if int64(to-from)>c.max.Load() {c.max.Store(int64(to-from))}
}
func PrintFine() {
 for i:=range fine { var n,o,f int64
  for _,k:=range Lookups {n+=fine[i][k].n.Load(); o+=fine[i][k].over.Load()}
  for k:=range Operations {f+=fine[i][k].failed.Load()}
  if o*25>n||f>0 { fmt.Printf("fine %6.2f",(time.Duration(i)*fb).Seconds())
   for _,k:=range []Kind{Login,List,TokenList,LoginApart,ListApart,Create,Close,Late,Floor} { c:=&fine[i][k]; fmt.Printf(" %.7s %3d%%/%-4d",map[Kind]string{Login:"lo",List:"li",TokenList:"tk",LoginApart:"loA",ListApart:"liA",Create:"cr",Close:"cl",Late:"late",Floor:"fl"}[k],100*c.over.Load()/max(1,c.n.Load()),c.max.Load()/1e6)}
   fmt.Println(" F",f)}
 }
 clear(fine[:])
}
