package main
import ("fmt";"math";"math/rand/v2";"sort";"container/heap")
type ev struct{t float64;f func()}
type H []ev
func(h H)Len()int{return len(h)};func(h H)Less(i,j int)bool{return h[i].t<h[j].t};func(h H)Swap(i,j int){h[i],h[j]=h[j],h[i]}
func(h*H)Push(x any){*h=append(*h,x.(ev))};func(h*H)Pop()any{o:=*h;x:=o[len(o)-1];*h=o[:len(o)-1];return x}
type O struct{gap,xfer,mbs,commit,pre,hq,ghq float64;puts,gets,window int;stagger,sync,hold,noOrder,direct,bothCopies bool; holdMax float64}
func draw()float64{r:=rand.Float64();if r<.015{return 400+1100*rand.Float64()};if r<.02{return 1000+4000*rand.Float64()};d:=100*math.Exp(.3*rand.NormFloat64());if rand.Float64()<.01{d+=100};return d}
func call(n int,mb,xfer,hedge float64,cnt *float64)float64{b:=1e9;x:=func()float64{return draw()+mb*(10+xfer*math.Exp(.4*rand.NormFloat64()))}
 for range n{b=min(b,x())};*cnt+=float64(n);h:=hedge+mb*(10+xfer);for at:=h;at<b;at+=h{b=min(b,at+x());*cnt++};return b}
type req struct{from,to float64;p *prod}
type prod struct{fl int;last float64}
type ent struct{s int;reqs []req;stored,got[3]float64;done,comm bool}
func run(name string,o O){
 var h H;now:=0.0;at:=func(t float64,f func()){heap.Push(&h,ev{t,f})}
 const T=2400000.0;var lat,ack []float64;var np,ng float64
 var pend [3][]req;var q []*ent;busy:=false;var ready [3]float64;var open[3][]*float64
 var try func()
 try=func(){if busy{return};n:=0;for n<len(q)&&q[n].done{n++};if n==0{return};b:=q[:n];q=q[n:];busy=true
  at(now+o.commit*math.Exp(.5*rand.NormFloat64()),func(){busy=false
   for _,e:=range b{for z:=range 3{ready[z]=max(ready[z],now+2,e.got[z])}
    for _,r:=range e.reqs{at(now+3,func(){r.p.fl--});for k:=0.0;k<r.to-r.from-1;k+=25{s:=r.from+k+25*rand.Float64();lat=append(lat,ready[rand.N(3)]+o.commit-s);ack=append(ack,now+3-s)}}}
   try()})}
 for s:=range 3{
  for i:=range 10{p:=&prod{};var tick func();tick=func(){if p.fl<o.window{p.fl++;pend[s]=append(pend[s],req{p.last,now,p});p.last=now};at(now+50,tick)};at(float64(i)*5+rand.Float64()*5,tick)}
  var fl func();last:=0.0
  fl=func(){e:=&ent{s:s,reqs:pend[s]};pend[s]=nil;mb:=o.mbs*(now-last)/1000;last=now
   at(now+o.pre*.5,func(){q=append(q,e);d:=o.pre*.5+20*math.Exp(.6*rand.NormFloat64())+call(o.puts,mb,o.xfer,o.hq,&np)
    at(now+d,func(){e.done=true;for z:=range 3{if z!=s&&!o.direct&&(o.holdMax==0||d<o.holdMax){e.got[z]=now+4+10*math.Exp(.6*rand.NormFloat64())+call(o.gets,mb,o.xfer*(.7+.15*float64(o.gets)),o.ghq,&ng)}};try()})})
   g:=o.gap+2*rand.Float64();if o.stagger||o.sync{g=o.gap+1};at(now+g,fl)}
  ph:=rand.Float64()*100;if o.stagger{ph=float64(s)*o.gap/3};if o.sync{ph=float64(s)};at(ph,fl)}
 _=open
 for now<T{e:=heap.Pop(&h).(ev);now=e.t;e.f()}
 sort.Float64s(lat);sort.Float64s(ack);Q:=func(a []float64,p float64)float64{return a[int(p*float64(len(a)))]}
 fmt.Printf("%-28s consume %3.0f / %3.0f  ack %3.0f / %3.0f  puts %.1f gets %.1f cost %.1f\n",name,Q(lat,.5),Q(lat,.99),Q(ack,.5),Q(ack,.99),np/T*1000/3,ng/T*1000/3,(np+(ng+4.5*T/o.gap*3)/12.5)/T*1000/3)}
func main(){b:=O{gap:101,xfer:9,mbs:11,commit:15,pre:12,hq:170,ghq:150,puts:2,gets:3,window:5}
 v:=func(n string,f func(*O)){o:=b;f(&o);run(n,o)}
 v("base",func(o*O){});v("one machine",func(o*O){o.xfer=2;o.commit=4;o.pre=5;o.gap=90})
 v("half load 135",func(o*O){o.gap=135;o.mbs=4})
 v("half load 105",func(o*O){o.gap=105;o.mbs=4})
 v("heavy",func(o*O){o.mbs=15})
 v("no window",func(o*O){o.window=50});v("stagger",func(o*O){o.stagger=true});v("sync",func(o*O){o.sync=true})
 v("gap 90",func(o*O){o.gap=89});v("gap 75",func(o*O){o.gap=74});v("gap 50",func(o*O){o.gap=49})
 v("gap 50 single h110",func(o*O){o.gap=49;o.puts=1;o.hq=110})
 v("gap 66 single h100",func(o*O){o.gap=66;o.puts=1;o.hq=100})
 v("gap 75 single h75",func(o*O){o.gap=74;o.puts=1;o.hq=75})
 v("3 puts",func(o*O){o.puts=3});v("3 puts gap 150",func(o*O){o.puts=3;o.gap=150})
 v("hedge 130",func(o*O){o.hq=130})
 v("2 gets",func(o*O){o.gets=2});v("4 gets",func(o*O){o.gets=4});v("2 gets h100",func(o*O){o.gets=2;o.ghq=100})
 v("bytes -27%",func(o*O){o.mbs=8});v("bytes -45%",func(o*O){o.mbs=6})
 v("commit 8",func(o*O){o.commit=8});v("pre 5",func(o*O){o.pre=5});v("direct",func(o*O){o.direct=true})
 v("push >175",func(o*O){o.holdMax=185});v("90, 2 gets",func(o*O){o.gap=89;o.gets=2});v("83, 2 gets",func(o*O){o.gap=82;o.gets=2});v("95, 3 gets",func(o*O){o.gap=94});v("90 1 get",func(o*O){o.gap=89;o.gets=1});v("half 180",func(o*O){o.gap=180;o.mbs=4})
 v("stagger, 90, -27%",func(o*O){o.stagger=true;o.gap=89;o.mbs=8})
}
