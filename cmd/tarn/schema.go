package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/cli/client"
	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/node/login"
)

// registryTimeout bounds one request. A broker gives up on its own after 10 s.
const registryTimeout = 30 * time.Second

type schemaCmd struct {
	command.ClusterFlags
	Registry string          `address:"" placeholder:"URL" help:"A broker's HTTP address, in place of --cluster."`
	Import   schemaImportCmd `cmd:"" help:"Copy all schemas from another registry, with their ids, versions and compatibility levels. Run it again to copy what is new."`
}

// ProvideRegistry is how kong gives the subcommands their client.
func (c *schemaCmd) ProvideRegistry() (*sr.Client, error) {
	address, user, err := c.registry()
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{DialTLSContext: login.DialTLS(user.CA)}
	options := []sr.ClientOpt{sr.URLs(address), sr.HTTPClient(&http.Client{Transport: transport, Timeout: registryTimeout})}
	if user.User != "" {
		options = append(options, sr.BasicAuth(user.User, user.Password))
	}
	return sr.NewClient(options...)
}

func (c *schemaCmd) registry() (address string, _ login.Login, _ error) {
	if c.Registry != "" {
		user, err := c.Over(login.Login{})
		return c.Registry, user, err
	}
	info, err := c.Load()
	return info.Registry, info.Security.Login, err
}

type schemaImportCmd struct {
	From string `required:"" placeholder:"URL" help:"The other registry. If it needs a login, set TARN_FROM to https://USER:PASSWORD@HOST:PORT instead."`
}

// keepRegistryForImport takes a URL out of TARN_FROM, and gives it to `schema import` alone. The variable also
// sets --from of other commands, which take no URL, and would quote it with its password as they refuse it.
func keepRegistryForImport() kong.Option {
	const variable = "TARN_FROM"
	address := os.Getenv(variable)
	if !isAddress(address) {
		return kong.Resolvers()
	}
	_ = os.Unsetenv(variable) // it fails only for a malformed name
	return kong.Resolvers(kong.ResolverFunc(func(parsed *kong.Context, _ *kong.Path, flag *kong.Flag) (value any, _ error) {
		if flag.Name == "from" && parsed.Command() == "schema import" {
			value = address
		}
		return value, nil
	}))
}

// startsWithLogin matches USER:PASSWORD@, also after a mistyped scheme.
var startsWithLogin = regexp.MustCompile(`^(//)?[^/:]*:.*@`)

// isAddress tells a URL, or a login that lacks its scheme, from a time or a backup's file.
func isAddress(from string) bool {
	if strings.Contains(from, "://") {
		return true
	}
	if !startsWithLogin.MatchString(from) {
		return false
	}
	_, err := os.Stat(from)
	return err != nil
}

func (c *schemaImportCmd) Run(ctx context.Context, registry *sr.Client) error {
	address, err := url.Parse(c.From)
	if err != nil || address.Host == "" {
		return errors.New("--from must be a URL, such as http://registry:8081")
	}
	options := []sr.ClientOpt{sr.HTTPClient(&http.Client{Timeout: registryTimeout})}
	if address.User != nil {
		password, _ := address.User.Password()
		options = append(options, sr.BasicAuth(address.User.Username(), password))
		address.User = nil // errors quote the address
	}
	other, err := sr.NewClient(append(options, sr.URLs(address.String()))...)
	if err != nil {
		return err
	}
	added, err := client.ImportSchemas(ctx, other, registry)
	_, printErr := fmt.Printf("imported %d versions\n", added)
	return errors.Join(err, printErr)
}
