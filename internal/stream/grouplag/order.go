package grouplag

// Carrying out a Plan. Any broker makes one, and the group's coordinator commits it.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/stream/group"
	"github.com/tarnhq/tarn/internal/stream/route"
)

const (
	// tokenLife is how long an order's token lasts. It allows for clocks that differ.
	tokenLife = 10 * time.Minute
	// maxOrderBytes is what a broker takes as a request's body. That is 300,000 offsets of twelve digits.
	maxOrderBytes = 4 << 20
)

// A Requester is who has asked for a Reset.
type Requester struct {
	Session *access.Session
	Remote  string // their address
	// CheckWanted fails if they may have given up since they asked.
	CheckWanted func() error
}

// An order asks a coordinator for a Move, or to Settle a group. Without either, it asks for a Stamp.
type order struct {
	Settle string      `json:"settle,omitempty"`
	Move   *group.Move `json:"move,omitempty"`
	// With these the coordinator acts as the user, so a revocation stops its commit.
	Token  string `json:"token,omitempty"`
	Remote string `json:"remote,omitempty"`
}

// An outcome is the reply to an order that was carried out, or surely was not.
type outcome struct {
	Stamp         group.Stamp `json:"stamp"`
	Active        bool        `json:"active,omitempty"`
	InTransaction bool        `json:"in_transaction,omitempty"`
	Late          bool        `json:"late,omitempty"`
	Denied        bool        `json:"denied,omitempty"`
	Refusal       string      `json:"refusal,omitempty"`
}

var errLate = errors.New("nothing was changed, since the group or its coordinator changed while the request was on its way; try again")

// settledPosition returns a position to plan from. Settling changes a group's revision, so that comes first.
func (s *Service) settledPosition(ctx context.Context, name string) (*group.Position, error) {
	position, err := s.cfg.Groups.ReadPosition(ctx, name)
	if err != nil || !position.Unsettled {
		return position, err
	}
	coordinators, err := s.cfg.Groups.Find(ctx, name)
	if err != nil {
		return nil, err
	}
	if _, err := s.send(ctx, coordinators[0], order{Settle: name}); err != nil {
		return nil, fmt.Errorf("nothing was changed, since the group's coordinator does not answer: %w", err)
	}
	return s.cfg.Groups.ReadPosition(ctx, name)
}

// Apply carries out a Plan, wholly or not at all. It fails with ErrActive if the group has
// members, or has changed since the plan. So an order that is held up cannot undo a later commit.
func (s *Service) Apply(ctx context.Context, who Requester, plan *Plan) error {
	coordinators, err := s.cfg.Groups.Find(ctx, plan.group)
	if err != nil {
		return err
	}
	stamped, err := s.send(ctx, coordinators[0], order{})
	if err != nil {
		return fmt.Errorf("nothing was changed, since the group's coordinator does not answer: %w", err)
	}
	// This covers the time before the stamp, and the coordinator the time after.
	if err := who.CheckWanted(); err != nil {
		return err
	}
	token := who.Session.Token(s.cfg.Now().Add(tokenLife))
	result, err := s.send(ctx, coordinators[0], order{Move: plan.move(stamped.Stamp), Token: token, Remote: who.Remote})
	switch {
	case err != nil:
		return fmt.Errorf("the group may or may not have moved, so look at it before trying again: %w", err)
	case result.InTransaction:
		return fmt.Errorf("%w; a transaction that has sent offsets for it must first end or time out", ErrActive)
	case result.Active:
		return fmt.Errorf("%w; stop its consumers first", ErrActive)
	case result.Late:
		return errLate
	case result.Denied:
		return fmt.Errorf("%w move group %q", ErrDenied, plan.group)
	case result.Refusal != "":
		return fmt.Errorf("%w: %s", ErrInvalid, result.Refusal)
	}
	return nil
}

func (p *Plan) move(stamp group.Stamp) *group.Move {
	move := &group.Move{Group: p.group, Revision: p.revision, Stamp: stamp, Topics: p.topics, Offsets: map[string][]int64{}}
	for _, m := range p.Moves { // in order of partition
		offsets := move.Offsets[m.Topic]
		for len(offsets) < int(m.Partition) {
			offsets = append(offsets, NoOffset)
		}
		move.Offsets[m.Topic] = append(offsets, m.To)
	}
	return move
}

func (s *Service) send(ctx context.Context, to route.Broker, o order) (result outcome, _ error) {
	request, err := json.Marshal(o)
	if err != nil {
		return result, err
	}
	if len(request) > maxOrderBytes {
		return outcome{Refusal: "that is too many partitions for one reset; name fewer topics"}, nil
	}
	reply, err := s.cfg.Call(ctx, to, request)
	if err != nil {
		return result, err
	}
	err = json.Unmarshal(reply, &result)
	return result, err
}

func (s *Service) obey(ctx context.Context, request []byte) ([]byte, error) {
	var o order
	if err := json.Unmarshal(request, &o); err != nil {
		return nil, err
	}
	if o.Settle != "" {
		if err := s.cfg.Groups.Settle(ctx, o.Settle); err != nil {
			return nil, err
		}
	}
	if o.Move == nil {
		return json.Marshal(outcome{Stamp: s.cfg.Groups.Stamp()})
	}
	err := s.moveAsUser(ctx, o)
	_, revoked := errors.AsType[*access.RevokedError](err)
	var result outcome
	switch {
	case err == nil:
	case errors.Is(err, kerr.CoordinatorNotAvailable), errors.Is(err, access.ErrStale), ctx.Err() != nil:
		return nil, err
	case errors.Is(err, group.ErrInUse):
		result.Active = true
		result.InTransaction = errors.Is(err, group.ErrInTransaction)
	case errors.Is(err, kerr.NotCoordinator), errors.Is(err, kerr.CoordinatorLoadInProgress):
		result.Late = true
	case revoked, errors.Is(err, access.ErrDenied), errors.Is(err, ErrDenied):
		result.Denied = true
	default:
		result.Refusal = err.Error()
	}
	return json.Marshal(result)
}

// moveAsUser commits only while the user has the rights that a commit needs.
func (s *Service) moveAsUser(ctx context.Context, o order) error {
	session, err := s.cfg.Users.Resume(ctx, o.Token, o.Remote, s.cfg.Now())
	if err != nil {
		return err
	}
	permissions, err := session.CheckedPermissions()
	if err != nil {
		return err
	}
	// The broker that planned may have heard of a grant, or not of a revocation, sooner than this one.
	if _, err := permissions.Confirm(ctx); err != nil {
		return err
	}
	if err := permissions.Renew(); err != nil {
		return err
	}
	allowed := permissions.Rights().Allows(access.Read, access.Group(o.Move.Group))
	for name := range o.Move.Offsets {
		allowed = allowed && permissions.Rights().Allows(access.Read, access.Topic(name))
	}
	if !allowed {
		return ErrDenied
	}
	return s.cfg.Groups.Move(limit.For(permissions.Guard(ctx), limit.Client{User: session.User()}), *o.Move)
}
