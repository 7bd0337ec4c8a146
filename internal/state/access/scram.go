package access

import (
	"context"
	"crypto/hmac"
	"crypto/subtle"
	"encoding/base64"
	"strings"

	"github.com/xdg-go/scram"
)

// An Exchange is the server's side of one SCRAM login. The client does the
// hashing, so a wrong password costs this node little.
type Exchange struct {
	registry     *Registry
	remote       string
	conversation *scram.ServerConversation
	credential   Credential
	// These are the first message of each side.
	greeting, challenge string
	prepared            bool
}

// Exchange begins a login from remote, an "ip:port".
func (r *Registry) Exchange(m Mechanism, remote string) *Exchange {
	e := &Exchange{registry: r, remote: remote}
	server, _ := scram.HashGeneratorFcn(m.Hash).NewServer(func(user string) (scram.StoredCredentials, error) { // never fails
		set := r.Current()
		c, ok := set.credential(user, m)
		if !ok {
			c = set.decoy(user, m)
		}
		e.credential = c
		return scram.StoredCredentials{
			KeyFactors: scram.KeyFactors{Salt: string(c.Salt), Iters: c.Iterations}, StoredKey: c.StoredKey, ServerKey: c.ServerKey,
		}, nil
	})
	e.conversation = server.NewConversation()
	return e
}

// Prepare does the part of the first Step that needs the catalog, so that a caller can give up before the client has begun.
func (e *Exchange) Prepare(ctx context.Context) error {
	err := e.prepare(ctx)
	if err != nil {
		_, err = e.registry.conclude(e.remote, nil, err)
	}
	return err
}

func (e *Exchange) prepare(ctx context.Context) error {
	// The salt goes out before anything is proved, so it must be the newest.
	e.prepared = e.prepared || e.registry.confirm(ctx)
	if !e.prepared {
		return ErrStale
	}
	return nil
}

// Step answers the client's next message. The last step also gives the Session.
// It fails as Login does. After ErrStale it may be given the same message again.
func (e *Exchange) Step(ctx context.Context, message []byte) (reply []byte, s *Session, err error) {
	r := e.registry
	if e.challenge == "" {
		if err := e.greet(ctx, string(message)); err != nil {
			_, err = r.conclude(e.remote, nil, err)
			return nil, nil, err
		}
		return []byte(e.challenge), nil, nil
	}
	signature, err := e.verify(string(message))
	s, err = r.conclude(e.remote, r.session(e.conversation.Username(), e.credential, e.remote), err)
	if err != nil {
		return nil, nil, err
	}
	return base64.StdEncoding.AppendEncode([]byte("v="), signature), s, nil
}

func (e *Exchange) greet(ctx context.Context, greeting string) error {
	if err := e.prepare(ctx); err != nil {
		return err
	}
	talk := e.conversation
	challenge, err := talk.Step(greeting)
	if err != nil || talk.AuthzID() != "" && talk.AuthzID() != talk.Username() {
		return ErrDenied
	}
	e.greeting = greeting
	e.challenge = challenge
	return nil
}

// verify checks the client's last message by RFC 5802, and returns the server's signature.
//
// The library would refuse librdkafka before 2.6.1, which puts its own nonce once more before the
// whole one. That one form is taken too. The proof covers the challenge either way, so it cannot be replayed.
func (e *Exchange) verify(message string) (signature []byte, _ error) {
	// The library has checked these: the channel binding, whom to act as, the name and the nonce.
	greeting := strings.Split(e.greeting, ",")
	signed, encodedProof, _ := strings.Cut(message, ",p=")
	fields := strings.Split(signed, ",")
	if len(greeting) < 4 || len(fields) < 2 {
		return nil, ErrDenied
	}
	header := greeting[0] + "," + greeting[1] + ","
	nonce, _, _ := strings.Cut(strings.TrimPrefix(e.challenge, "r="), ",")
	sameHeader := fields[0] == "c="+base64.StdEncoding.EncodeToString([]byte(header))
	sameNonce := fields[1] == "r="+nonce || fields[1] == greeting[3]+nonce

	c, m := e.credential, e.credential.Mechanism
	proof, err := base64.StdEncoding.DecodeString(encodedProof)
	if err != nil || len(proof) != m.Hash().Size() || !sameHeader || !sameNonce {
		return nil, ErrDenied
	}
	transcript := strings.TrimPrefix(e.greeting, header) + "," + e.challenge + "," + signed
	clientKey := make([]byte, len(proof))
	subtle.XORBytes(clientKey, proof, m.sign(c.StoredKey, transcript))
	storedKey := m.Hash()
	storedKey.Write(clientKey)
	if !hmac.Equal(storedKey.Sum(nil), c.StoredKey) {
		return nil, ErrDenied
	}
	return m.sign(c.ServerKey, transcript), nil
}
