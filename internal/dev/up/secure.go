package up

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// SecretsDir is the folder of a secured cluster's keys and certificates.
	SecretsDir = "secrets"
	// readerRole may be any name: the stand-in store has no list of roles.
	readerRole = "arn:aws:iam::000000000000:role/tarn-reader"
)

// secrets are the settings of a secured cluster.
type secrets struct {
	Password   string `json:"password"`
	AdminToken string `json:"admin_token"`
	// StoreKeyRenewed means that the store's key dates from after the cluster was secured.
	StoreKeyRenewed bool `json:"store_key_renewed"`
}

// secure adds what a secured cluster still lacks.
func (s *settings) secure() {
	if s.Secrets == nil {
		s.Secrets = &secrets{Password: rand.Text(), AdminToken: rand.Text()}
	}
	// An open cluster gives the store's key to everybody who loads a table. Earlier
	// releases kept it when they secured a folder, so those folders get a new one too.
	if !s.Secrets.StoreKeyRenewed {
		s.SecretKey = rand.Text()
		s.Secrets.StoreKeyRenewed = true
	}
}

// Security is how to get into a secured cluster. It is zero for an open one.
type Security struct {
	login.Login        // of the first user, who is a super user
	AdminToken  string `json:"admin_token"` // for the nodes' admin ports
	// The nodes' own certificate and key, which open the catalog.
	NodeCert string `json:"node_cert"`
	NodeKey  string `json:"node_key"`
	// Properties is a file of settings for Kafka's own tools.
	Properties string `json:"properties"`
}

// Secured tells a secured cluster from an open one.
func (i Info) Secured() bool { return i.Security != Security{} }

func (s *secrets) security(dir string) Security {
	if s == nil {
		return Security{}
	}
	in := func(name string) string { return filepath.Join(dir, SecretsDir, name) }
	return Security{
		Login: login.Login{CA: in("ca.pem"), User: access.Admin, Password: s.Password}, AdminToken: s.AdminToken,
		NodeCert: in("node.pem"), NodeKey: in("node.key"), Properties: in("admin.properties"),
	}
}

func (s Security) beside(name string) string { return filepath.Join(filepath.Dir(s.CA), name) }
func (s Security) passwordFile() string      { return s.beside("admin.password") }

// write makes the files that s names. Certificates that are there already stay.
func (s Security) write() error {
	if err := os.MkdirAll(filepath.Dir(s.CA), 0o700); err != nil {
		return err
	}
	err := errors.Join(
		writeFile(s.passwordFile(), []byte(s.Password+"\n")),
		writeFile(s.Properties, fmt.Appendf(nil, `security.protocol=SASL_SSL
sasl.mechanism=SCRAM-SHA-512
sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required username=%q password=%q;
ssl.truststore.type=PEM
ssl.truststore.location=%s
`, s.User, s.Password, s.CA)))
	if _, absent := os.Stat(s.NodeCert); err != nil || !errors.Is(absent, fs.ErrNotExist) {
		return err
	}
	ca, err := certs.NewAuthority()
	if err != nil {
		return err
	}
	node, err := ca.Issue(certs.NodeName, "127.0.0.1", "localhost")
	if err == nil {
		err = errors.Join(writeFile(s.beside("ca.key"), ca.Key), writeFile(s.CA, ca.Cert), writeFile(s.NodeKey, node.Key))
	}
	if err != nil {
		return err
	}
	return writeFile(s.NodeCert, node.Cert) // last, since it says that the rest is there
}

// issue has the cluster's CA sign a certificate for loopback.
func (s Security) issue(commonName, certFile, keyFile string) error {
	cert, err1 := os.ReadFile(s.CA)
	key, err2 := os.ReadFile(s.beside("ca.key"))
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	pair, err := certs.Pair{Cert: cert, Key: key}.Issue(commonName, "127.0.0.1", "localhost")
	if err != nil {
		return err
	}
	return errors.Join(writeFile(keyFile, pair.Key), writeFile(certFile, pair.Cert))
}

// flags returns what secures a node.
func (s Security) flags(role Role, outside Outside) []string {
	flags := []string{"--tls-cert", s.NodeCert, "--tls-key", s.NodeKey, "--tls-ca", s.CA}
	standIn := outside.S3.Bucket == ""
	if standIn && (role == Broker || role == Compactor) {
		flags = append(flags, "--s3-ca", s.CA)
	}
	if role == Broker {
		if flags = append(flags, "--admin-password-file", s.passwordFile()); standIn {
			flags = append(flags, "--engine-role", readerRole)
		}
	}
	return flags
}

// Environment returns the variables that let a process join a secured cluster,
// as a node or as its first user.
func (i Info) Environment() []string {
	s := i.Security
	if !i.Secured() {
		return nil
	}
	return []string{
		"TARN_TLS_CERT=" + s.NodeCert, "TARN_TLS_KEY=" + s.NodeKey, "TARN_TLS_CA=" + s.CA, "TARN_S3_CA=" + i.S3.CA,
		"TARN_ADMIN_TOKEN=" + s.AdminToken, "TARN_CA=" + s.CA, "TARN_USER=" + s.User, "TARN_PASSWORD=" + s.Password,
	}
}

// NodeTLS returns the nodes' certificate in a secured cluster's folder. It is
// there before any node starts.
func NodeTLS(dir string) (*certs.Source, error) {
	return Info{Security: new(secrets).security(dir)}.nodeTLS()
}

// nodeTLS returns the nodes' certificate, or nil for an open cluster.
func (i Info) nodeTLS() (*certs.Source, error) {
	if !i.Secured() {
		return nil, nil
	}
	return certs.Load(certs.Config{Cert: i.Security.NodeCert, Key: i.Security.NodeKey, CA: i.Security.CA})
}

// DialCatalog connects to the cluster's catalog as a node would.
func (i Info) DialCatalog() (*catalog.Etcd, error) {
	cfg := catalog.EtcdConfig{Endpoints: i.Catalog}
	if source, err := i.nodeTLS(); err != nil {
		return nil, err
	} else if source != nil {
		cfg.TLS = source.Client
	}
	return catalog.Dial(cfg)
}

// HTTPClient returns a new client that trusts the cluster's CA. To a request
// without credentials it adds the token at an admin port, or the user's password
// at a broker. No other server is sent either.
func (i Info) HTTPClient() *http.Client {
	transport := &http.Transport{MaxIdleConnsPerHost: 128}
	if !i.Secured() {
		return &http.Client{Transport: transport}
	}
	transport.DialTLSContext = login.DialTLS(i.Security.CA)
	return &http.Client{Transport: credentialed{transport, i}}
}

type credentialed struct {
	*http.Transport
	info Info
}

func (c credentialed) RoundTrip(r *http.Request) (*http.Response, error) {
	if server, info := r.URL.Scheme+"://"+r.URL.Host, c.info; r.URL.Scheme == "https" && r.Header.Get("Authorization") == "" {
		r = r.Clone(r.Context())
		switch {
		case slices.ContainsFunc(info.Nodes, func(n Node) bool { return n.Admin == server }):
			r.Header.Set("Authorization", "Bearer "+info.Security.AdminToken)
		case slices.Contains([]string{info.Iceberg, info.Registry, info.Console}, server),
			slices.ContainsFunc(info.Nodes, func(n Node) bool { return n.HTTP == server }):
			r.SetBasicAuth(info.Security.User, info.Security.Password)
		}
	}
	return c.Transport.RoundTrip(r)
}
