package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/internal/node/heap"
)

type storeCmd struct {
	Dir     string   `required:"" type:"path" placeholder:"DIR" help:"Folder that holds this node's objects."`
	StoreID string   `name:"store-id" required:"" placeholder:"NAME" help:"A name that this store's nodes share, and no other store has."`
	Peers   []string `placeholder:"URL" help:"URLs of all the store's nodes, this one too, in the same order everywhere."`
	Node    int      `placeholder:"N" help:"This node's place among the peers, from 0."`
	// Makes an empty folder a store's; there is no measured gain. Off so that a lost or unmounted disk is refused, and
	// not served as an empty bucket. Turn it on once for each new node. No journal entry covers it;
	// docs/internals/stand-in-store.md does.
	Format bool `env:"-" help:"Prepare the folder for a new store, and exit."`

	Listen  string `default:"127.0.0.1:9000" help:"Address for S3 requests."`
	Admin   string `default:"127.0.0.1:9640" help:"Address for metrics, health checks and changes of profile."`
	Bucket  string `default:"tarn" help:"Name of the store's one bucket."`
	Profile string `default:"standard" enum:"none,standard,storm,spells,fast" help:"Latency and errors: none, standard, storm, spells or fast."`
	Seed    uint64 `default:"1" help:"Seed for latency and errors."`
	// Makes the store full before its disk is; there is no measured gain. Off because the disk's own size serves. Set
	// it on a shared disk, or to rehearse a full store. See journal/bugs/c5-full-store-stays-full.md.
	Capacity int64 `placeholder:"BYTES" help:"Treat the disk as full at this many bytes."`

	secureFlags
}

func (storeCmd) Help() string {
	return fmt.Sprintf("Clients must sign with the keys in %s and %s. Those in %s and %s, if any, can only read.",
		accessKeyVariable, secretKeyVariable, engineAccessKeyVariable, engineSecretKeyVariable)
}

func (c *storeCmd) Run(ctx context.Context, log *slog.Logger) error {
	identity := s3.Identity{Store: c.StoreID, Node: c.Node, Nodes: max(len(c.Peers), 1)}
	if c.Format {
		return s3.Format(c.Dir, identity)
	}
	defer heap.AllowGarbage(64 << 20)()
	accessKey, secretKey := os.Getenv(accessKeyVariable), os.Getenv(secretKeyVariable)
	if accessKey == "" || secretKey == "" {
		return fmt.Errorf("set %s and %s to the keys that clients must sign with", accessKeyVariable, secretKeyVariable)
	}
	adm, source, err := c.secure(log, "store", c.Admin, c.Listen)
	if err != nil {
		return err
	}
	defer adm.Close()
	server, err := s3.New(s3.Config{
		Dir: c.Dir, Identity: identity, Peers: c.Peers, DialTLS: source.Dial, Capacity: c.Capacity,
		Bucket: c.Bucket, AccessKey: accessKey, SecretKey: secretKey,
		ReaderAccessKey: os.Getenv(engineAccessKeyVariable), ReaderSecretKey: os.Getenv(engineSecretKeyVariable),
		Profile: c.Profile, Seed: c.Seed,
		Logger: log, Registerer: adm.Registry,
	})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	for pattern, handler := range server.ControlRoutes() {
		adm.Handle(pattern, handler)
	}
	adm.SetReady(func(context.Context) error { return nil })
	log.Info("store is ready", "listen", listener.Addr(), "profile", c.Profile, "seed", c.Seed)
	return server.Serve(ctx, certs.Listen(listener, source.Server()))
}
