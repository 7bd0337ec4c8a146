package login

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/tarnhq/tarn/internal/base/usertext"
)

// Flags say who a client command is, in a secured cluster.
type Flags struct {
	User         string `group:"Security" placeholder:"NAME" help:"Log in as this user, with the password in TARN_PASSWORD. Default: the one in cluster.json."`
	PasswordFile string `group:"Security" type:"path" placeholder:"FILE" help:"A file that holds that password."`
	CA           string `name:"ca" env:"TARN_CA" group:"Security" type:"path" placeholder:"FILE" help:"The brokers' authorities. Default: those in cluster.json, or else the system's."`
}

// Over returns a cluster's own login, but for what the flags say.
func (f Flags) Over(l Login) (_ Login, err error) {
	if l.CA = cmp.Or(f.CA, l.CA); f.User != "" {
		l.User = f.User
		if l.Password, err = ReadSecret(f.PasswordFile, "TARN_PASSWORD"); err == nil && l.Password == "" {
			err = errors.New("--user needs a password; set TARN_PASSWORD or give --password-file")
		}
	} else if l.CA != "" && l.User == "" {
		err = errors.New("a secured cluster needs --user")
	}
	return l, err
}

// ReadSecret returns a file's one line, or with no file, a variable.
func ReadSecret(file, variable string) (string, error) {
	if file == "" {
		return os.Getenv(variable), nil
	}
	text, err := usertext.ReadFile(file)
	secret := strings.TrimRight(text, "\r\n")
	if err == nil && secret == "" {
		err = fmt.Errorf("%s is empty", file)
	}
	return secret, err
}

// Authorization is the value of HTTP's header of that name, and empty for an open cluster.
func (l Login) Authorization() string {
	if l.User == "" {
		return ""
	}
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(l.User+":"+l.Password))
}
