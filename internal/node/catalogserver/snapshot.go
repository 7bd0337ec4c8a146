package catalogserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
)

const (
	// maxSnapshotMessageBytes bounds the Raft message in front of a snapshot's database.
	maxSnapshotMessageBytes = 1 << 20
	// handOverEvery bounds how often refused snapshots cost the catalog its leader.
	handOverEvery = 10 * time.Second
)

// serveSnapshot validates the database that a leader sends to a member that has
// fallen far behind, before etcd gets it.
func (m *Member) serveSnapshot(w http.ResponseWriter, r *http.Request) {
	etcd := m.etcd.Load()
	if etcd == nil || !m.receiving.TryLock() {
		http.Error(w, "recovering", http.StatusServiceUnavailable)
		return
	}
	defer m.receiving.Unlock()
	defer os.Remove(m.disk.spool())

	header, message, err := spoolSnapshot(r.Body, m.disk.spool())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	leader := etcd.Cluster().Member(types.ID(message.GetFrom()))
	if leader == nil {
		http.Error(w, "not a member", http.StatusBadRequest)
		return
	}
	// A leader gives up on a slow answer, but its snapshot is as good afterwards.
	ctx := context.WithoutCancel(r.Context())
	validated, err := m.validate(ctx, offer{path: m.disk.spool(), donor: leader.Name, clusterID: uint64(etcd.Cluster().ID()), own: m.ownRecords})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		m.handOvers.Do(func() { m.seekAnotherLeader(ctx, etcd, leader) })
		return
	}
	database, err := os.Open(m.disk.spool())
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	defer database.Close()

	m.post.Expect(validated.Records)
	r = r.WithContext(ctx)
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(header), database))
	etcd.peers.ServeHTTP(w, r)
}

// spoolSnapshot writes a snapshot's database to path, and returns what came before it.
func spoolSnapshot(body io.Reader, path string) (header []byte, _ *raftpb.Message, err error) {
	var size uint64
	if err := binary.Read(body, binary.BigEndian, &size); err != nil {
		return nil, nil, err
	}
	if size > maxSnapshotMessageBytes {
		return nil, nil, fmt.Errorf("a message of %d bytes", size)
	}
	header = make([]byte, 8+size)
	binary.BigEndian.PutUint64(header, size)
	if _, err := io.ReadFull(body, header[8:]); err != nil {
		return nil, nil, err
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(header[8:], message); err != nil {
		return nil, nil, err
	}

	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, nil, err
	}
	_, err = io.Copy(file, body)
	return header, message, errors.Join(err, file.Close())
}

func (m *Member) ownRecords() etcddisk.Checksums {
	if g := m.post.Current(); g != nil {
		return g.Checksums()
	}
	return nil
}

// seekAnotherLeader asks a leader whose snapshot cannot be taken to hand over.
// A member of an earlier release does not find its own damage, and would offer
// the same snapshot for ever.
func (m *Member) seekAnotherLeader(ctx context.Context, etcd *server, leader *membership.Member) {
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	others, _ := m.survey(ctx)
	for _, member := range etcd.Cluster().Members() {
		if _, distrusted := m.distrusted.Load(member.Name); distrusted || member.ID == leader.ID || !others[member.Name].Led {
			continue
		}
		m.log.Warn("asking the leader to hand over, since its snapshot cannot be taken", "leader", leader.Name, "to", member.Name)
		_ = etcd.MoveLeader(ctx, uint64(leader.ID), uint64(member.ID)) // its next snapshot is another try
		return
	}
}
