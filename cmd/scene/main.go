package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

var (
	bin     = flag.String("bin", "", "")
	out     = flag.String("out", "", "")
	brokers = flag.Int("brokers", 40, "")
	rate    = flag.Int("rate", 8000, "")
	parts   = flag.Int("partitions", 2000, "")
	prods   = flag.Int("producers", 60, "")
	secs    = flag.Int("secs", 100, "")
	ballast = flag.Int("ballast", 8, "MB/s")
	faults  = flag.String("faults", "", "")
	bflags  = flag.String("bflags", "", "")
	base    = flag.Int("port", 5200, "")
	root    = flag.String("root", "/dev/shm", "")
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var began time.Time

func say(f string, a ...any) {
	fmt.Printf("%s @%.2f %s\n", time.Now().Format("15:04:05.000"), time.Since(began).Seconds(), fmt.Sprintf(f, a...))
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithCancel(context.Background())
	dir := must(os.MkdirTemp(*root, "catalog-scene-"))
	defer os.RemoveAll(dir)
	os.RemoveAll(*out)
	os.MkdirAll(*out, 0o755)
	script := filepath.Join(*out, "node")
	os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\ncase $1 in\nbroker|compactor) GOMAXPROCS=4 exec nice -n 8 %[1]s \"$@\";;\n*) exec %[1]s \"$@\";;\nesac\n", *bin+"/tarn"), 0o755)
	c := must(up.Start(ctx, up.Config{Binary: script, Dir: dir, PortBase: *base, Seed: 1, Grace: 20 * time.Second, Zones: []string{"a", "b", "c"},
		Brokers: *brokers, Compactors: 12, Stores: 8, Catalogs: 3,
		Flags: map[up.Role][]string{up.Broker: append([]string{"--memory-mib", "1024"}, strings.Fields(*bflags)...), up.Compactor: {"--memory-mib", "2048"}}}))
	defer func() { cancel(); c.Kill(); os.CopyFS(*out+"/logs", os.DirFS(dir+"/logs")) }()
	info := c.Info()
	members := info.Role(up.Catalog)
	cat := must(catalog.Dial(catalog.EtcdConfig{Endpoints: info.Catalog, Prefix: "/ballast/"}))
	for w := range *ballast {
		go func() { // 1 MB/s: 25 txns of 13 keys of 3 KB
			tick := time.NewTicker(40 * time.Millisecond)
			for n := 0; ctx.Err() == nil; n++ {
				<-tick.C
				var txn catalog.Txn
				for k := range 13 {
					v := make([]byte, 3000)
					rand.Read(v[:100])
					txn.Then = append(txn.Then, catalog.Put(fmt.Sprintf("%d/%08d/%d", w, n, k), v))
				}
				if n%25 == 0 && n > 400 {
					txn.Then = append(txn.Then, catalog.Delete(catalog.Range{Start: fmt.Sprintf("%d/", w), End: fmt.Sprintf("%d/%08d", w, n-400)}))
				}
				cat.Commit(ctx, txn)
			}
		}()
	}
	go func() {
		last := time.Now()
		for ctx.Err() == nil {
			time.Sleep(20 * time.Millisecond)
			t, stop := context.WithTimeout(ctx, 3*time.Second)
			if _, err := cat.Commit(t, catalog.Txn{Then: []catalog.Op{catalog.Put("probe", nil)}}); err == nil {
				if d := time.Since(last); d > 500*time.Millisecond {
					say("catalog took a write after a gap of %.2f", d.Seconds())
				}
				last = time.Now()
			}
			stop()
		}
	}()
	metric := func(i int, name string) float64 {
		r, err := (&http.Client{Timeout: time.Second}).Get("http://" + info.Catalog[i] + "/metrics")
		if err != nil {
			return 0
		}
		defer r.Body.Close()
		b, _ := io.ReadAll(r.Body)
		_, rest, _ := strings.Cut(string(b), "\n"+name+" ")
		var v float64
		fmt.Sscan(rest, &v)
		return v
	}
	leader := func() (string, int) {
		for {
			for i := range members {
				if metric(i, "etcd_server_is_leader") == 1 {
					return members[i].Name, i
				}
			}
		}
	}
	load := exec.Command(*bin+"/tarn-lab", "load", "--cluster", dir, "--rate", fmt.Sprint(*rate), "--partitions", fmt.Sprint(*parts), "--producers", fmt.Sprint(*prods),
		"--duration", fmt.Sprint(*secs, "s"), "--seed", "1", "--zones", "a,b,c", "--untimed", "--timeline", *out+"/timeline.csv")
	f := must(os.Create(*out + "/load.log"))
	load.Stdout, load.Stderr = f, f
	load.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	began = time.Now()
	load.Start()
	say("load started")
	for _, fault := range strings.Split(*faults, ",") {
		at, kind, _ := strings.Cut(fault, ":")
		time.Sleep(time.Until(began.Add(time.Duration(must(strconv.Atoi(at))) * time.Second)))
		l, li := leader()
		say("== %s (leader %s, %.0f MB)", kind, l, metric(li, "etcd_mvcc_db_total_size_in_bytes")/1e6)
		switch kind {
		case "power", "powerdead":
			var wg sync.WaitGroup
			for _, m := range members {
				wg.Go(func() { c.Hold(m.Name) })
			}
			if kind == "powerdead" {
				c.Hold("broker-7")
			}
			wg.Wait()
			time.Sleep(2 * time.Second)
			say("members start")
			for _, m := range members {
				c.Release(m.Name)
			}
			c.WaitReady(ctx, members[0].Name, members[1].Name, members[2].Name)
			say("members ready")
		case "kill":
			c.Hold(l)
			time.Sleep(4 * time.Second)
			c.Release(l)
			say("released")
			c.WaitReady(ctx, l)
			say("ready")
		case "pause":
			c.Signal(l, syscall.SIGSTOP)
			time.Sleep(7 * time.Second)
			c.Signal(l, syscall.SIGCONT)
			say("resumed")
		case "stall":
			t0 := time.Now()
			done := make(chan bool)
			go func() {
				for time.Since(t0) < 12*time.Second {
					if metric((li+1)%3, "etcd_server_is_leader")+metric((li+2)%3, "etcd_server_is_leader") > 0 {
						say("replaced after %.1f", time.Since(t0).Seconds())
						break
					}
					time.Sleep(100 * time.Millisecond)
				}
				close(done)
			}()
			for time.Since(t0) < 12*time.Second {
				c.Signal(l, syscall.SIGSTOP)
				time.Sleep(80 * time.Millisecond)
				c.Signal(l, syscall.SIGCONT)
				time.Sleep(20 * time.Millisecond)
			}
			<-done
		case "roll":
			for _, m := range members {
				l, _ := leader()
				say("drain %s (leader %s)", m.Name, l)
				c.Drain(m.Name)
				say("stopped")
				c.Release(m.Name)
				c.WaitReady(ctx, m.Name)
				say("ready")
			}
		}
	}
	t := time.AfterFunc(time.Until(began.Add(time.Duration(*secs)*time.Second)), func() { load.Process.Kill() })
	say("load ended: %v", load.Wait())
	t.Stop()
}
