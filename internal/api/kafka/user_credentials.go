package kafka

// DescribeUserScramCredentials and AlterUserScramCredentials, version 0.
//
//   - Each user's changes are made all or none, as in Kafka.
//   - Unlike in Kafka, a connection ends when the credential that it used is
//     changed. So the caller's own are changed last, and the reply goes out first (watchLogin).

import (
	"cmp"
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/limit"
)

var errTwice = refusal{kerr.DuplicateResource, "the request changes a credential twice"}

func (s *Server) describeUsers(ctx context.Context, who *caller, req *kmsg.DescribeUserSCRAMCredentialsRequest) *kmsg.DescribeUserSCRAMCredentialsResponse {
	resp := new(kmsg.DescribeUserSCRAMCredentialsResponse)
	if resp.ErrorCode, resp.ErrorMessage = explained(s.manage(ctx, who, access.Describe, s.cfg.Users.Sync)); resp.ErrorCode != 0 {
		return resp
	}
	set := s.cfg.Users.Current()
	var names []string
	for _, user := range req.Users {
		names = append(names, user.Name)
	}
	if names == nil {
		names = set.Users()
	}
	for _, name := range distinct(names) {
		result := kmsg.DescribeUserSCRAMCredentialsResponseResult{User: name}
		for _, c := range set.Credentials(name) {
			result.CredentialInfos = append(result.CredentialInfos, kmsg.DescribeUserSCRAMCredentialsResponseResultCredentialInfo{
				Mechanism: int8(c.Mechanism), Iterations: int32(c.Iterations),
			})
		}
		if result.CredentialInfos == nil {
			result.ErrorCode, result.ErrorMessage = explained(access.ErrNotFound)
		}
		resp.Results = append(resp.Results, result)
	}
	return resp
}

// A userChange is all that a request asks for one user.
type userChange struct {
	set     []access.Credential
	drop    []access.Mechanism
	touched []access.Mechanism
	err     error
}

func (s *Server) alterUsers(ctx context.Context, who *caller, req *kmsg.AlterUserSCRAMCredentialsRequest) *kmsg.AlterUserSCRAMCredentialsResponse {
	var names []string
	changes := map[string]*userChange{}
	change := func(name string, m access.Mechanism) *userChange {
		if changes[name] == nil {
			names, changes[name] = append(names, name), new(userChange)
		}
		c := changes[name]
		switch {
		case !slices.Contains(access.Mechanisms, m):
			c.err = refusal{kerr.UnsupportedSaslMechanism, "unknown SCRAM mechanism"}
		case slices.Contains(c.touched, m):
			c.err = errTwice
		default:
			c.touched = append(c.touched, m)
		}
		return c
	}
	for _, d := range req.Deletions {
		c := change(d.Name, access.Mechanism(d.Mechanism))
		c.drop = append(c.drop, access.Mechanism(d.Mechanism))
	}
	for _, u := range req.Upsertions {
		c := change(u.Name, access.Mechanism(u.Mechanism))
		credential, err := access.FromSalted(access.Mechanism(u.Mechanism), int(u.Iterations), u.Salt, u.SaltedPassword)
		if c.set = append(c.set, credential); err != nil {
			c.err = cmp.Or[error](c.err, refusal{kerr.UnacceptableCredential, err.Error()})
		}
	}
	// Nothing more can be done in the caller's name once its own credentials have changed.
	self := limit.ClientOf(ctx).User
	if i := slices.Index(names, self); i >= 0 {
		names = append(slices.Delete(names, i, i+1), self)
	}
	resp := new(kmsg.AlterUserSCRAMCredentialsResponse)
	for _, name := range names {
		result, c := kmsg.AlterUserSCRAMCredentialsResponseResult{User: name}, changes[name]
		result.ErrorCode, result.ErrorMessage = explained(s.manage(ctx, who, access.Alter, func(ctx context.Context) error {
			if c.err != nil {
				return c.err
			}
			return changeTarget(ctx, target{aUser, name}, func(ctx context.Context) error { return s.cfg.Users.AlterUser(ctx, name, c.set, c.drop) })
		}))
		resp.Results = append(resp.Results, result)
	}
	return resp
}
