package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/damage"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// repairLog is the file, in the cluster's folder, of each damage and each repair.
const repairLog = "damage.log"

// Damage adds damaged objects and reads to a run. The fields are those of damage.Config.
type Damage struct {
	Every      time.Duration
	Kinds      []damage.Kind
	AcceptLoss bool
}

// A damager gives package damage its hold on a cluster of processes.
type damager struct {
	config  Config
	checker *verify.Checker
	log     *os.File
	proxies []*http.Server
	// The nodes' ways to the store are laid before the cluster starts.
	vandal atomic.Pointer[damage.Vandal]
	err    error // from detour
}

func (c *Config) checkDamage() error {
	switch {
	case c.Damage == nil:
		return nil
	case c.Cluster.Secure, c.UpgradeFrom != "", c.Drill != "":
		return errors.New("--damage cannot be combined with --secure, --upgrade-from or --drill")
	case c.Damage.AcceptLoss && c.Load.Retention > 0:
		return errors.New("--accept-loss cannot be combined with --retention, which would hide holes")
	}
	// An engine reads damaged files as they are, and the witnesses allow for no hole.
	c.SQLProgram = ""
	c.Witnesses = c.Witnesses && !c.Damage.AcceptLoss
	return nil
}

func newDamager(config Config) *damager {
	return &damager{config: config, checker: verify.New(verify.Config{OnViolation: config.Load.OnViolation})}
}

// detour puts a proxy between a node and each store node, and then asks next.
func (d *damager) detour(next func(from, to, address string) string) func(from, to, address string) string {
	return func(from, to, address string) string {
		if !strings.HasPrefix(to, string(up.Store)) {
			return next(from, to, address)
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			d.err = errors.Join(d.err, err)
			return address
		}
		server := &http.Server{Handler: damage.Proxy(address, d.vandal.Load), ReadHeaderTimeout: time.Minute}
		d.proxies = append(d.proxies, server)
		go func() { _ = server.Serve(listener) }() // until close
		return next(from, to, listener.Addr().String())
	}
}

func (d *damager) close() {
	for _, server := range d.proxies {
		server.Close()
	}
	if d.log != nil {
		d.log.Close()
	}
}

// attach makes the vandal, and has the load's checker go by it.
func (d *damager) attach(ctx context.Context, info up.Info, cat catalog.Reader, traffic *load.Config) error {
	store, err := objstore.Open(ctx, info.S3.Config())
	if err = errors.Join(err, d.err); err != nil {
		return err
	}
	if d.log, err = os.Create(filepath.Join(d.config.Cluster.Dir, repairLog)); err != nil {
		return err
	}
	asked := d.config.Damage
	vandal, err := damage.New(damage.Config{
		Store: store, Catalog: cat, Seed: d.config.Load.Seed, Every: asked.Every, Kinds: asked.Kinds, AcceptLoss: asked.AcceptLoss,
		Repair: d.repair, Violate: d.checker.Violate, Note: d.note,
	})
	if err != nil {
		return err
	}
	d.vandal.Store(vandal)
	traffic.MayBeHole, traffic.MayForget = vandal.MayBeHole, vandal.MayForget
	traffic.WasInHole = vandal.WasInHole
	traffic.GetObject = func(ctx context.Context, url string) ([]byte, error) {
		return vandal.Get(ctx, strings.TrimPrefix(url, "s3://"+info.S3.Bucket+"/"))
	}
	return nil
}

func (d *damager) note(format string, args ...any) {
	fmt.Fprintln(d.log, time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// repair runs the command, and returns its last line if that is a report.
func (d *damager) repair(ctx context.Context, acceptLoss bool) ([]byte, error) {
	self, _ := os.Executable() // the cluster has been started from one of the two
	args := []string{"repair", "--cluster", d.config.Cluster.Dir}
	if acceptLoss {
		args = append(args, "--accept-loss")
	}
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, cmp.Or(d.config.Cluster.Binary, self), args...)
	command.Stderr, command.SysProcAttr, command.WaitDelay = &complaint, dieWithParent(), time.Second
	output, err := command.Output()
	if line := up.CrashLine(complaint.Bytes()); line != "" {
		d.note("%s", &complaint)
		d.checker.Violate(NoCrash, "tarn repair: %s", line)
	}
	output = bytes.TrimSpace(output)
	if last := output[bytes.LastIndexByte(output, '\n')+1:]; bytes.HasPrefix(last, []byte("{")) {
		return last, nil
	}
	return nil, fmt.Errorf("tarn repair did not finish: %v: %s", err, bytes.TrimSpace(complaint.Bytes()))
}

// testify adds the damage, and what came of it, to the report.
func (d *damager) testify(ctx context.Context, r *Report) {
	ctx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	done, err := d.vandal.Load().Conclude(ctx)
	if err != nil {
		r.Add(verify.Recovers, fmt.Sprint("the holes could not be judged: ", err))
	}
	r.Damage = &done
	r.DamageFaults = done.Total() + r.FaultsByKind[rotDisk] + r.FaultsByKind[damagedDisk]
	for _, v := range d.checker.Verdict().Examples {
		r.Add(v.Promise, v.Detail)
	}
}
