package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func TestNoTwoJobsShareACPUAndEveryJobRuns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	cpus := []int{2, 3, 4, 5, 8, 9, 10, 11}
	q := newPinnedQueue(cpus)
	const jobs = 300
	for range jobs {
		q.add([]*job{{cost: cost{seconds: random.Float64() * 100, cores: random.Float64() * 7}, timed: random.IntN(2) == 0}})
	}
	ended := 0
	for ; !q.empty(); ended++ {
		startable(q)
		held := slices.Clone(q.free)
		for _, j := range q.running {
			if len(j.cpus) != min(j.width(), len(cpus)) {
				t.Fatalf("a job of width %d has the CPUs %v", j.width(), j.cpus)
			}
			held = append(held, j.cpus...)
		}
		if slices.Sort(held); !slices.Equal(held, cpus) {
			t.Fatalf("the CPUs that are free or in use are %v, want %v", held, cpus)
		}
		q.done(q.running[random.IntN(len(q.running))])
	}
	if ended != jobs {
		t.Errorf("%d of %d jobs ran", ended, jobs)
	}
}

func TestAJobWithDeadlinesGetsRoomForItsBursts(t *testing.T) {
	for want, j := range map[int]*job{
		1:  {timed: true, oneThread: true, cost: cost{seconds: 9, cores: 1}},
		2:  {timed: true, cost: cost{seconds: 9, cores: 0.1}},
		3:  {timed: true, raceCluster: true, cost: cost{seconds: 9, cores: 0.1}},
		4:  {cost: cost{seconds: 9, cores: 4.2}},
		6:  {timed: true, cost: cost{seconds: 9, cores: 0.5, peak: 4.5}},
		9:  {timed: true, cost: cost{seconds: 9, cores: 4.2}},
		12: {timed: true, cost: cost{seconds: 9, cores: 30}},
	} {
		if got := j.width(); got != want {
			t.Errorf("%+v gets %d CPUs, want %d", j, got, want)
		}
	}
}

func TestAJobsChildrenRunOnlyOnItsCPUs(t *testing.T) {
	if runtime.GOOS != "linux" {
		return // no other system pins
	}
	cpus, err := allowedCPUs()
	if err != nil {
		t.Fatal(err)
	}
	last := cpus[len(cpus)-1]
	script := `grep Cpus_allowed_list /proc/self/status; echo "threads: $GOMAXPROCS"`
	r := runJob(t.Context(), &job{name: "pinned", cpus: []int{last}, command: []string{"sh", "-c", script}}, t.TempDir())
	log, err := os.ReadFile(r.logPath)
	want := fmt.Sprintf("Cpus_allowed_list: %d threads: 1", last)
	if got := strings.Join(strings.Fields(string(log)), " "); err != nil || r.err != nil || got != want {
		t.Errorf("got %q (%v, %v), want %q", got, r.err, err, want)
	}
}
