package access

import (
	"crypto/pbkdf2"
	"crypto/subtle"
	"encoding/base64"
	"strings"
	"testing"
)

func TestSCRAMTakesOnlyTheRightProofOfItsOwnChallenge(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		for _, c := range []struct {
			name, password, signed string // NONCE stands for the challenge's
			want                   error
		}{
			{"the standard", "pencil", "c=biws,r=NONCE", nil},
			{"an old librdkafka", "pencil", "c=biws,r=ownNONCE", nil},
			{"a wrong password", "pen", "c=biws,r=NONCE", ErrDenied},
			{"an old librdkafka's wrong password", "pen", "c=biws,r=ownNONCE", ErrDenied},
			{"another prefix", "pencil", "c=biws,r=xNONCE", ErrDenied},
			{"another challenge", "pencil", "c=biws,r=ownx", ErrDenied},
			{"another header", "pencil", "c=eSws,r=NONCE", ErrDenied},
			{"no nonce", "pencil", "c=biws", ErrDenied},
		} {
			for _, m := range Mechanisms {
				greet := func() (*Exchange, string) {
					e := p.a.Exchange(m, from)
					challenge, _, err := e.Step(p.ctx, []byte("n,,n=bob,r=own"))
					wantErr(t, "the greeting", err, nil)
					return e, string(challenge)
				}
				e, challenge := greet()
				signedFor := func(challenge string) string {
					nonce, _, _ := strings.Cut(challenge[len("r="):], ",")
					return strings.Replace(c.signed, "NONCE", nonce, 1)
				}
				salt, rounds := e.credential.Salt, e.credential.Iterations
				own := must(derive(m, rounds, salt, c.password))
				transcript := "n=bob,r=own," + challenge + "," + signedFor(challenge)
				proof := m.sign(must(pbkdf2.Key(m.Hash, c.password, salt, rounds, m.Hash().Size())), "Client Key")
				subtle.XORBytes(proof, proof, m.sign(own.StoredKey, transcript))
				proved := ",p=" + base64.StdEncoding.EncodeToString(proof)

				reply, session, err := e.Step(p.ctx, []byte(signedFor(challenge)+proved))
				wantErr(t, c.name, err, c.want)
				signed := string(reply) == "v="+base64.StdEncoding.EncodeToString(m.sign(own.ServerKey, transcript))
				if admitted := c.want == nil; signed != admitted || (session != nil) != admitted {
					t.Errorf("%s gets %q, and the session %v", c.name, reply, session)
				}

				e, challenge = greet()
				_, _, err = e.Step(p.ctx, []byte(signedFor(challenge)+proved))
				wantErr(t, "a replay of "+c.name, err, ErrDenied)
			}
		}
	})
}
