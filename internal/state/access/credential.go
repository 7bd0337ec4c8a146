package access

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"hash"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A Mechanism is a kind of SCRAM, numbered as in Kafka.
type Mechanism int8

// The mechanisms.
const (
	SHA256 Mechanism = 1
	SHA512 Mechanism = 2
)

// Mechanisms lists them all.
var Mechanisms = []Mechanism{SHA256, SHA512}

// Kafka's bounds on the rounds of hashing in a credential.
const (
	MinIterations = 4096
	MaxIterations = 16384

	// saltBytes is what franz-go chooses, and so `tarn user set`. A decoy's salt must look the same.
	saltBytes = 24
	// oldSaltBytes is what earlier releases chose for the first user.
	oldSaltBytes = 16
	maxSaltBytes = 256
)

// String is the mechanism's name in SASL.
func (m Mechanism) String() string {
	return map[Mechanism]string{SHA256: "SCRAM-SHA-256", SHA512: "SCRAM-SHA-512"}[m]
}

// Hash returns the mechanism's hash function.
func (m Mechanism) Hash() hash.Hash {
	if m == SHA512 {
		return sha512.New()
	}
	return sha256.New()
}

func (m Mechanism) sign(key []byte, text string) []byte {
	mac := hmac.New(m.Hash, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

// A Credential is enough to check a password, but not to log in (RFC 5802).
type Credential struct {
	Mechanism  Mechanism `json:"mechanism"`
	Iterations int       `json:"iterations"`
	Salt       []byte    `json:"salt"`
	StoredKey  []byte    `json:"stored_key"`
	ServerKey  []byte    `json:"server_key"`
}

// FromSalted makes a Credential of a salted password, as Kafka's tools send it.
func FromSalted(m Mechanism, iterations int, salt, salted []byte) (Credential, error) {
	switch {
	case m != SHA256 && m != SHA512:
		return Credential{}, fmt.Errorf("%w: unknown SCRAM mechanism", ErrInvalid)
	case iterations < MinIterations || iterations > MaxIterations:
		return Credential{}, fmt.Errorf("%w: iterations must be from %d to %d", ErrInvalid, MinIterations, MaxIterations)
	case len(salt) == 0 || len(salt) > maxSaltBytes || len(salted) != m.Hash().Size():
		return Credential{}, fmt.Errorf("%w: the salt or the salted password has the wrong length", ErrInvalid)
	}
	stored := m.Hash()
	stored.Write(m.sign(salted, "Client Key"))
	return Credential{m, iterations, append([]byte(nil), salt...), stored.Sum(nil), m.sign(salted, "Server Key")}, nil
}

func derive(m Mechanism, iterations int, salt []byte, password string) (Credential, error) {
	salted, err := pbkdf2.Key(m.Hash, password, salt, iterations, m.Hash().Size())
	if err != nil {
		return Credential{}, err
	}
	return FromSalted(m, iterations, salt, salted)
}

// FromPassword returns a newly salted Credential for each mechanism.
func FromPassword(password string) ([]Credential, error) {
	if password == "" {
		return nil, fmt.Errorf("%w: the password is empty", ErrInvalid)
	}
	var all []Credential
	for _, m := range Mechanisms {
		salt := make([]byte, saltBytes)
		rand.Read(salt)
		c, err := derive(m, MinIterations, salt, password)
		if err != nil {
			return nil, err
		}
		all = append(all, c)
	}
	return all, nil
}

// isOfAPair reports whether Tarn made c, and so with one for the other mechanism. It goes
// by the salt, and not by a mark, which earlier releases did not store: Kafka's own
// tools choose letters and digits, and librdkafka 64 bytes.
func (c Credential) isOfAPair() bool {
	isText := strings.Trim(string(c.Salt), "0123456789abcdefghijklmnopqrstuvwxyz") == ""
	return (len(c.Salt) == saltBytes || len(c.Salt) == oldSaltBytes) && !isText && c.Iterations == MinIterations
}

// admits hashes a password, which takes a millisecond or more.
func (c Credential) admits(password string) bool {
	given, err := derive(c.Mechanism, c.Iterations, c.Salt, password)
	return err == nil && c.is(given)
}

func (c Credential) is(other Credential) bool { return hmac.Equal(c.StoredKey, other.StoredKey) }

// ValidateName returns ErrInvalid unless a user can have this name. HTTP's
// basic authentication cannot carry a colon.
func ValidateName(user string) error {
	if user == "" || user == Wildcard || !printable(user) || strings.Contains(user, ":") {
		return fmt.Errorf("%w: a user's name must be 1 to %d bytes of text with no colon, and not *", ErrInvalid, maxNameBytes)
	}
	return nil
}

func printable(s string) bool {
	return len(s) <= maxNameBytes && utf8.ValidString(s) && !strings.ContainsFunc(s, unicode.IsControl)
}
