package sqlbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
)

// A janitor is a process that removes a query's folder if the server is killed.
//
// The query's own process cannot do that. It would need a descriptor of the folder's
// parent, which lies outside its root, and from there native code could look up any path.
type janitor struct {
	process *exec.Cmd
	// lifeline is the pipe to its stdin. The server and the query's process both hold
	// it, so that it ends once neither can write in the folder any more.
	lifeline *os.File
}

// startJanitor takes the command line of a program that calls Work.
func startJanitor(command []string, dir string) (*janitor, error) {
	stdin, lifeline, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("connecting to the query's janitor: %w", err)
	}
	defer stdin.Close()
	process := exec.Command(command[0], command[1:]...)
	process.Stdin = stdin
	process.Env = []string{}
	if err := process.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("starting the query's janitor: %w", err), lifeline.Close())
	}
	_ = json.NewEncoder(lifeline).Encode(job{Dir: dir, IsJanitor: true}) // the query can do without one that has died
	return &janitor{process: process, lifeline: lifeline}, nil
}

// dismiss ends a janitor whose server has lived to remove the folder itself.
func (j *janitor) dismiss() {
	_ = j.process.Process.Kill() // it may have died
	_ = j.process.Wait()
	_ = j.lifeline.Close()
}

// tidyUp is the whole life of a janitor. What it fails to remove, a later server does.
func tidyUp(dir string) {
	_, _ = io.Copy(io.Discard, os.Stdin)
	_ = os.RemoveAll(dir)
	os.Exit(0)
}
