package access

import (
	"context"

	"github.com/xdg-go/scram"
)

// An Exchange is the server's side of one SCRAM login. The client does the
// hashing, so a wrong password costs this node little.
type Exchange struct {
	registry     *Registry
	remote       string
	conversation *scram.ServerConversation
	credential   Credential
	begun        bool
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

// Step answers the client's next message. The last step also gives the Session.
// It fails as Login does.
func (e *Exchange) Step(ctx context.Context, message []byte) (reply []byte, s *Session, err error) {
	r, talk := e.registry, e.conversation
	if !e.begun {
		// The salt goes out before anything is proved, so it must be the newest.
		if e.begun = true; !r.confirm(ctx) {
			_, err = r.conclude(e.remote, nil, ErrStale)
			return nil, nil, err
		}
	}
	text, err := talk.Step(string(message))
	switch {
	case err != nil || talk.AuthzID() != "" && talk.AuthzID() != talk.Username():
		s, err = r.conclude(e.remote, nil, ErrDenied)
	case talk.Valid():
		s, err = r.conclude(e.remote, r.session(talk.Username(), e.credential, e.remote), nil)
	}
	if err != nil {
		return nil, nil, err
	}
	return []byte(text), s, nil
}
