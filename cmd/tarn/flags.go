package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"slices"
	"sync/atomic"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/cli/client"
	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/cli/progress"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// The store's keys have no flags, because any user of a machine can read a
// process's arguments.
const (
	accessKeyVariable = "TARN_S3_ACCESS_KEY"
	secretKeyVariable = "TARN_S3_SECRET_KEY"

	// Keys that can only read, which an open cluster gives to query engines.
	engineAccessKeyVariable = "TARN_ENGINE_ACCESS_KEY"
	engineSecretKeyVariable = "TARN_ENGINE_SECRET_KEY"
)

// storeFlags say where the object store is.
type storeFlags struct {
	S3Endpoint []string `name:"s3-endpoint" env:"TARN_S3_ENDPOINT" group:"Object store" placeholder:"URL" help:"Endpoints, each of which serves the whole bucket. Default: the cloud's own. Keys come from TARN_S3_ACCESS_KEY and TARN_S3_SECRET_KEY, or else from the standard chain of the cloud's SDK."`
	S3Bucket   string   `name:"s3-bucket" aliases:"bucket" env:"TARN_S3_BUCKET" group:"Object store" default:"tarn" help:"Bucket that holds this cluster's objects: NAME in S3, gs://NAME, or abfss://CONTAINER@ACCOUNT.dfs.core.windows.net. Also --bucket."`
	S3Region   string   `name:"s3-region" env:"TARN_S3_REGION,AWS_REGION" group:"Object store" default:"us-east-1" help:"Region of the bucket."`
	S3CA       string   `name:"s3-ca" env:"TARN_S3_CA" group:"Object store" type:"path" placeholder:"FILE" help:"The store's authorities, if not the system's."`

	// Acknowledges in tens of milliseconds, where the main bucket takes about 200. Off because it needs three more
	// buckets and raises the store's bill. Set it where producers wait for each answer. See journal/log-buckets.md.
	LogBuckets   []string `group:"Object store" placeholder:"NAME" help:"Three low-latency buckets in three zones, such as S3 Express's, to hold the segments. Every node and command needs the same ones, and only 'tarn move' changes them."`
	LogEndpoints []string `group:"Object store" placeholder:"URL" help:"The endpoint of each of those, in the same order. Default: --s3-endpoint, or else Amazon's for the bucket's zone."`
	LogZones     []string `group:"Object store" placeholder:"ZONE" help:"The zone of each, in the same order. A node reads from the one in its own --zone. Default: the zone ID in the bucket's name."`

	// `tarn up` names its own store with this, so that other ports or a proxy do not make that a copy.
	S3Aliases []string `name:"s3-aliases" env:"TARN_S3_ALIASES" hidden:""`
}

func (f storeFlags) settings() objstore.S3Config {
	cfg := up.S3{
		Endpoints: f.S3Endpoint,
		Bucket:    f.S3Bucket,
		Region:    f.S3Region,
		AccessKey: os.Getenv(accessKeyVariable),
		SecretKey: os.Getenv(secretKeyVariable),
		CA:        f.S3CA,
	}.Config()
	cfg.Aliases = f.S3Aliases
	// A list of the wrong length leaves a gap, which objstore.Open refuses.
	cfg.LogBuckets = make([]objstore.LogBucketConfig, max(len(f.LogBuckets), len(f.LogEndpoints), len(f.LogZones)))
	for i, name := range f.LogBuckets {
		cfg.LogBuckets[i].Bucket = name
	}
	for i, url := range f.LogEndpoints {
		cfg.LogBuckets[i].Endpoint = url
	}
	for i, zone := range f.LogZones {
		cfg.LogBuckets[i].Zone = zone
	}
	return cfg
}

func (f storeFlags) open(ctx context.Context, zone string, log *slog.Logger, reg prometheus.Registerer) (objstore.Store, error) {
	cfg := f.settings()
	cfg.Zone = zone
	cfg.Registerer = reg
	log.Debug("using the object store", "endpoints", cfg.Endpoints, "bucket", cfg.Bucket, "static_keys", cfg.AccessKey != "")
	return objstore.Open(ctx, cfg)
}

// catalogFlags say where the catalog is.
type catalogFlags struct {
	Catalog       []string `group:"Catalog" default:"127.0.0.1:2379" placeholder:"HOST:PORT" help:"Client addresses of all the catalog's members, or of an existing etcd's. One that begins with http:// is always plain. An etcd's user and password come from TARN_CATALOG_USER and TARN_CATALOG_PASSWORD. Default: ${default}."`
	CatalogPrefix string   `group:"Catalog" default:"/tarn/" help:"Prefix of this cluster's keys in the catalog."`
	CatalogCert   string   `group:"Catalog" type:"path" placeholder:"FILE" help:"Certificate to show to the catalog. A node's default is its --tls-cert."`
	CatalogKey    string   `group:"Catalog" type:"path" placeholder:"FILE" help:"That certificate's key."`
	CatalogCA     string   `name:"catalog-ca" group:"Catalog" type:"path" placeholder:"FILE" help:"The catalog's authorities. A node's default is its --tls-ca."`

	nearby string // the member in this node's zone, if any
	upkeep bool   // this node is a compactor
}

// tls returns a node's own TLS, which may be nil, but for what the flags say.
func (f catalogFlags) tls(log *slog.Logger, node *certs.Source) (*certs.Source, error) {
	if f.CatalogCert == "" && f.CatalogKey == "" && f.CatalogCA == "" {
		return node, nil
	}
	var own certs.Config
	if node != nil {
		own = node.Config()
	}
	return certs.Load(certs.Config{
		Cert: cmp.Or(f.CatalogCert, own.Cert), Key: cmp.Or(f.CatalogKey, own.Key), CA: cmp.Or(f.CatalogCA, own.CA), Logger: log,
	})
}

// dial returns at once. Close the result when done.
func (f catalogFlags) dial(source *certs.Source, log *slog.Logger, reg prometheus.Registerer) (*catalog.Etcd, error) {
	cfg := catalog.EtcdConfig{
		Endpoints: f.Catalog, Nearby: f.nearby, Prefix: f.CatalogPrefix, KeepRoom: true, Upkeep: f.upkeep, Logger: log, Registerer: reg,
		User: os.Getenv("TARN_CATALOG_USER"), Password: os.Getenv("TARN_CATALOG_PASSWORD"),
	}
	if source != nil {
		cfg.TLS = source.Client
	}
	return catalog.Dial(cfg)
}

// open is dial for a tool, which has no certificate or metrics of its own.
func (f catalogFlags) open(log *slog.Logger) (*catalog.Etcd, error) {
	source, err := f.tls(log, nil)
	if err != nil {
		return nil, err
	}
	return f.dial(source, log, nil)
}

// catalogOf returns the flags by which a node would reach a cluster's catalog.
func catalogOf(info up.Info, prefix string) catalogFlags {
	return catalogFlags{
		Catalog: info.Catalog, CatalogPrefix: prefix,
		CatalogCert: info.Security.NodeCert, CatalogKey: info.Security.NodeKey, CatalogCA: info.Security.CA,
	}
}

// How firmly a flag was given.
const (
	unset = iota
	inEnvironment
	onCommandLine
)

// firmness returns that of the firmest among the named flags.
func firmness(parsed *kong.Context, names ...string) int {
	if slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Flag != nil && slices.Contains(names, p.Flag.Name) }) {
		return onCommandLine
	}
	for _, flag := range parsed.Flags() {
		if slices.Contains(names, flag.Name) && slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
			return inEnvironment
		}
	}
	return unset
}

// kafkaFlags are for commands that need only a broker, and so can work with a cluster that has no cluster.json.
type kafkaFlags struct {
	command.ClusterFlags
	Bootstrap []string `placeholder:"HOST:PORT" help:"Brokers to ask, in place of --cluster."`
	URL       string   `name:"url" placeholder:"URL" help:"A broker's HTTP port, if that is not where the brokers say."`
}

// locate takes from a cluster.json only if no flag gives an address, so that no command goes to two clusters.
func (f kafkaFlags) locate() (b client.Brokers, err error) {
	if f.URL != "" {
		if address, err := url.Parse(f.URL); err != nil || address.Host == "" {
			return b, fmt.Errorf("%q is not a URL, such as http://broker:8080", f.URL)
		}
		b.HTTP = []string{f.URL}
	}
	if len(f.Bootstrap) > 0 || f.URL != "" {
		b.Seeds = f.Bootstrap
		b.Login, err = f.Over(login.Login{})
		return b, err
	}
	info, err := f.Load()
	b = client.Brokers{Seeds: info.Kafka, Login: info.Security.Login}
	for _, n := range info.Role(up.Broker) {
		b.HTTP = append(b.HTTP, n.HTTP)
	}
	// A file that was written by hand may list no nodes.
	b.HTTP = slices.DeleteFunc(append(b.HTTP, cmp.Or(info.Registry, info.Console)), func(address string) bool { return address == "" })
	return b, err
}

func (f kafkaFlags) brokers() (client.Brokers, error) {
	if f.URL != "" && len(f.Bootstrap) == 0 {
		return client.Brokers{}, errors.New("this command speaks Kafka's protocol, so give --bootstrap beside --url or TARN_URL")
	}
	return f.locate()
}

// routes is for commands that need only a broker's HTTP port.
func (f kafkaFlags) routes(ctx context.Context) (client.Routes, error) {
	brokers, err := f.locate()
	if err != nil {
		return client.Routes{}, err
	}
	return brokers.Routes(ctx)
}

// formatFlag has no variable, since TARN_FORMAT is that of `tarn consume` and `tarn sql`.
type formatFlag struct {
	Format string `env:"-" default:"table" enum:"table,json" help:"table or json."`
}

func (f formatFlag) printer() client.Printer {
	return client.Printer{Out: os.Stdout, JSON: f.Format == "json"}
}

// working tells a person what takes long, until done.
func working(what string) (done func()) {
	return progress.OnTerminal(os.Stderr, func() string { return what })
}

// counting is working for events. Its tally takes zero for all if that is not known.
func counting(verb string) (tally func(count, all int64), done func()) {
	var latest, total atomic.Int64
	tally = func(count, all int64) {
		latest.Store(count)
		total.Store(all)
	}
	return tally, progress.OnTerminal(os.Stderr, func() string {
		count := humanize.Comma(latest.Load())
		if all := total.Load(); all > latest.Load() {
			count += " of " + humanize.Comma(all)
		}
		return count + " events " + verb
	})
}
