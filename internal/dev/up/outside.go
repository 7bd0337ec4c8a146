package up

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Outside names the servers of other makers that a cluster uses in place of its own.
type Outside struct {
	// S3, if it names a bucket, replaces the store nodes. The bucket must exist.
	// Without keys, nodes take theirs from the AWS SDK's standard chain.
	S3 S3
	// Catalog holds the client addresses of a running etcd, which replaces the catalog's members.
	Catalog []string
	// Etcd is etcd's own program. The catalog's members then run that, with EtcdFlags.
	Etcd string
}

// EtcdFlags are what an etcd needs beyond its defaults. docs/operate/etcd.md gives the reasons.
var EtcdFlags = []string{
	"--auto-compaction-mode=periodic", "--auto-compaction-retention=15s",
	"--quota-backend-bytes=8589934592", "--snapshot-catchup-entries=15000",
}

func (o Outside) check(cfg Config) error {
	switch {
	case o.S3.Bucket == "" && len(o.S3.Endpoints) > 0:
		return errors.New("--s3-endpoint needs --s3-bucket")
	case o.S3.Bucket != "" && cfg.Stores > 0:
		return errors.New("a cluster with --s3-bucket has no --stores")
	case len(o.Catalog) > 0 && (cfg.Catalogs > 0 || o.Etcd != ""):
		return errors.New("a cluster with --catalog has no --catalogs and no --etcd")
	}
	return nil
}

// String tells apart the choices that cannot change while a cluster's folder is in use.
func (o Outside) String() string {
	var flags []string
	if o.S3.Bucket != "" {
		flags = append(flags, "--s3-bucket "+o.S3.Bucket)
	}
	if len(o.Catalog) > 0 {
		flags = append(flags, "--catalog")
	}
	if o.Etcd != "" {
		flags = append(flags, "--etcd")
	}
	return strings.Join(flags, " ")
}

// fit takes out of new settings the nodes that o replaces.
func (o Outside) fit(s settings) settings {
	if s.Outside = o.String(); o.S3.Bucket != "" {
		s.Stores = 0
	}
	if len(o.Catalog) > 0 {
		s.Catalogs = 0
	}
	return s
}

func (o Outside) resumes(s settings, dir string) error {
	if s.Outside == o.String() {
		return nil
	}
	return fmt.Errorf("the cluster in %s was made with %s, which cannot change; do the same, or choose another --dir",
		dir, cmp.Or(s.Outside, "a store and a catalog of its own"))
}

// bucket returns where the objects are, given the stand-in's nodes.
func (o Outside) bucket(standIn S3) S3 {
	s := standIn
	if o.S3.Bucket != "" {
		s = o.S3
	}
	if s.Region = cmp.Or(s.Region, region); len(s.Endpoints) > 0 {
		s.Endpoint = s.Endpoints[0]
	}
	return s
}

// etcdArgs starts etcd as the catalog member n. Its port for metrics also has /readyz.
func etcdArgs(n Node, peer, advertised string, members []string, s Security) []string {
	web := "http://"
	var tls []string
	if s != (Security{}) {
		web = "https://"
		tls = []string{
			"--cert-file", s.NodeCert, "--key-file", s.NodeKey, "--trusted-ca-file", s.CA, "--client-cert-auth",
			"--peer-cert-file", s.NodeCert, "--peer-key-file", s.NodeKey, "--peer-trusted-ca-file", s.CA, "--peer-client-cert-auth",
		}
	}
	return slices.Concat([]string{
		"--name", n.Name, "--data-dir", n.Dir, "--log-level", "warn", "--listen-metrics-urls", n.Admin,
		"--listen-client-urls", web + n.Address, "--advertise-client-urls", web + n.Address,
		"--listen-peer-urls", web + peer, "--initial-advertise-peer-urls", web + advertised,
		"--initial-cluster", strings.ReplaceAll(strings.Join(members, ","), "=", "="+web),
	}, tls, EtcdFlags)
}

// catalog returns the addresses of a running etcd. It cannot have a certificate
// from a CA that is yet to be made, so a bare address stays plain.
func (o Outside) catalog(secured bool) []string {
	addresses := slices.Clone(o.Catalog)
	for i, address := range addresses {
		if secured && !strings.Contains(address, "://") {
			addresses[i] = "http://" + address
		}
	}
	return addresses
}
