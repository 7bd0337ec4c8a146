package up

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/tarnhq/tarn/internal/node/admin"
)

// addSQL adds the process of tarn-sql. It does not get the nodes' certificate, which opens
// the catalog. It may need the AWS variables for an outside bucket, and passes none on to a query.
func (c *Cluster) addSQL(ports admin.Client) error {
	cfg, info := c.cfg, c.info
	if cfg.SQL == "" {
		return nil
	}
	args := []string{"--serve", hostPort(info.SQL), "--iceberg", info.Iceberg}
	if s := info.Security; info.Secured() {
		cert, key := s.beside("sql.pem"), s.beside("sql.key")
		if err := s.issue("tarn-sql", cert, key); err != nil {
			return err
		}
		args = append(args, "--tls-cert", cert, "--tls-key", key, "--ca", s.CA)
	}
	command := func() *exec.Cmd {
		cmd := exec.Command(cfg.SQL, slices.Concat(args, cfg.Flags[SQL])...)
		cmd.Env = slices.Concat(os.Environ(), cfg.Env[SQL])
		return cmd
	}
	c.processes = append(c.processes, &process{
		node:    Node{Name: string(SQL), Role: SQL, Admin: info.SQL, Log: filepath.Join(cfg.Dir, logsDir, "sql.log")},
		command: command, admin: ports, log: cfg.Logger, started: func() {}, wake: make(chan struct{}, 1),
	})
	return nil
}
