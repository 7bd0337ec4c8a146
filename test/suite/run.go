package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// givesWayFor is half of a job's time. One that gave way to the end could be starved, and then be taken for stuck.
const givesWayFor = 10 * time.Minute

// A result is how a job ended.
type result struct {
	job     *job
	err     error
	failed  bool // set by the report
	cost    cost
	logPath string
}

func cpuList(cpus []int) string {
	numbers := make([]string, len(cpus))
	for i, cpu := range cpus {
		numbers[i] = strconv.Itoa(cpu)
	}
	return strings.Join(numbers, ",")
}

// runJob keeps the job's output in a file under logs.
func runJob(ctx context.Context, j *job, logs string) result {
	logName := strings.NewReplacer(" ", ".", "/", "-").Replace(j.name)
	if j.round > 0 {
		logName += fmt.Sprint(".", j.round)
	}
	r := result{job: j, logPath: filepath.Join(logs, logName+".log")}
	log, err := os.Create(r.logPath)
	if err != nil {
		r.err = err
		return r
	}
	defer log.Close()

	command, env := j.command, j.env
	switch {
	case len(j.cpus) > 0:
		// Every process that the job starts inherits both.
		command = append([]string{"taskset", "--cpu-list", cpuList(j.cpus)}, command...)
		env = append(slices.Clone(env), fmt.Sprint("GOMAXPROCS=", min(len(j.cpus), maxThreads)))
	case !j.timed:
		command = append([]string{"nice", "-n", "19"}, command...)
	}
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir = j.dir
	cmd.Env = append(cmd.Environ(), env...)
	cmd.Stdout = log
	cmd.Stderr = log
	// A group of its own lets what the test has started be ended with it.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}

	began := time.Now()
	r.err = cmd.Start()
	if r.err == nil {
		// Only root may raise a priority. For others the job goes on giving way.
		promotion := time.AfterFunc(givesWayFor, func() { _ = syscall.Setpriority(syscall.PRIO_PGRP, cmd.Process.Pid, 0) })
		ended := make(chan struct{})
		var watching sync.WaitGroup
		watching.Go(func() { r.cost.peak = watchPeak(cmd.Process.Pid, ended) })
		r.err = cmd.Wait()
		close(ended)
		watching.Wait()
		promotion.Stop()
	}
	r.cost.seconds = time.Since(began).Seconds()
	if cmd.ProcessState != nil {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // usually nothing is left
		r.cost.cores = (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds() / r.cost.seconds
	}
	return r
}
