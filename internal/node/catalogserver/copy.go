package catalogserver

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
)

// barrierTimeout is how long a donor tries to commit its barrier.
const barrierTimeout = 2 * time.Second

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A piece is one message of a copy: bytes of the database, an entry of the log
// after it, or the end.
type piece struct {
	Data    []byte
	CRC     uint32
	IsEntry bool
	End     *copyEnd
	Fault   string // in place of the end: the donor has found its database damaged
}

// A donorFault is what a donor has said is wrong with its own database.
type donorFault string

func (f donorFault) Error() string { return string(f) }

type copyEnd struct {
	Cluster   string
	ClusterID uint64
	Commit    uint64 // the entries up to here are known to be committed
}

// A pieceWriter sends each write as one piece.
type pieceWriter struct {
	enc     *gob.Encoder
	isEntry bool
}

func (w pieceWriter) Write(data []byte) (int, error) {
	return len(data), w.enc.Encode(piece{Data: data, CRC: crc32.Checksum(data, castagnoli), IsEntry: w.isEntry})
}

// serveCopy gives this member's state to one that is recovering. With a leader
// that is the database from after a barrier. Without one, nobody knows which of
// the last entries were committed, so they are sent too.
func (m *Member) serveCopy(w http.ResponseWriter, r *http.Request) {
	etcd := m.etcd.Load()
	if etcd == nil {
		http.Error(w, "not running", http.StatusServiceUnavailable)
		return
	}
	withLog := r.FormValue("with") == "log"
	if !withLog {
		if err := etcd.commitBarrier(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	if err := m.writeCopy(gob.NewEncoder(w), etcd, withLog); err != nil {
		m.log.Warn("could not give a copy to a recovering member", "error", err)
	}
}

// commitBarrier returns once this member has applied an entry that was proposed after the call.
func (s *server) commitBarrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	// A deletion goes through the log even if it finds nothing, and even
	// when the database is full.
	if _, err := s.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("\x00barrier")}); err != nil {
		return fmt.Errorf("no quorum: %w", err)
	}
	return nil
}

func writeEntries(enc *gob.Encoder, entries []*raftpb.Entry) error {
	for _, entry := range entries {
		data, err := proto.Marshal(entry)
		if err == nil {
			_, err = pieceWriter{enc: enc, isEntry: true}.Write(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *Member) writeCopy(enc *gob.Encoder, etcd *server, withLog bool) error {
	snapshot := etcd.Backend().Snapshot()
	_, err := snapshot.WriteTo(pieceWriter{enc: enc})
	if err == nil {
		// A member of an earlier release takes whatever it is given. Checking
		// last also finds damage that came about while the copy was sent.
		if _, err = etcddisk.VerifySnapshot(m.disk.member(), snapshot); err != nil {
			// To such a member this piece is one with a wrong checksum.
			_ = enc.Encode(piece{Fault: err.Error(), CRC: 1}) // without an end the copy fails anyway
		}
	}
	if err = errors.Join(err, snapshot.Close()); err != nil {
		return err
	}
	end := copyEnd{Cluster: etcd.cluster, ClusterID: uint64(etcd.Cluster().ID())}
	if withLog {
		log, err := etcddisk.ReadLog(m.disk.member())
		if err != nil {
			return err
		}
		if err := writeEntries(enc, log.Entries); err != nil {
			return err
		}
		end.Commit = log.State.GetCommit()
	}
	return enc.Encode(piece{End: &end})
}

// fetchCopy builds a complete member folder in incoming/ from the donor's state,
// and returns how many bytes of database it received.
func (m *Member) fetchCopy(ctx context.Context, next step) (size int64, err error) {
	path := copyPath
	withLog := next.fresh != (etcddisk.Position{})
	if withLog {
		path += "?with=log"
	}
	body, err := m.ask(ctx, http.MethodPost, next.donor, path)
	if err != nil {
		return 0, err
	}
	defer body.Close()

	dir := m.disk.incoming()
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(filepath.Dir(etcddisk.DatabasePath(dir)), 0o700)); err != nil {
		return 0, err
	}
	file, err := os.OpenFile(etcddisk.DatabasePath(dir), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	entries, end, err := readCopy(gob.NewDecoder(body), file)
	size, _ = file.Seek(0, io.SeekCurrent)
	if fault, ok := errors.AsType[donorFault](err); ok {
		err = m.distrust(next.donor, fault)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return size, err
	}
	if end.Cluster != next.cluster {
		return size, fmt.Errorf("it now belongs to catalog %s", end.Cluster)
	}

	validated, err := m.validate(ctx, offer{path: etcddisk.DatabasePath(dir), donor: next.donor, clusterID: end.ClusterID, witnessed: !withLog, own: m.own.records})
	if err != nil {
		return size, err
	}
	m.post.Expect(validated.Records)

	err = etcddisk.WithDatabase(dir, func(db etcddisk.Database) error {
		if err := m.adopt(db, entries, end, next); err != nil {
			return err
		}
		db.RenewBookmark(validated.State.Revision)
		return nil
	})
	if err == nil && next.lossy {
		err = m.recordDataLoss(dir)
	}
	if err == nil {
		err = os.WriteFile(m.disk.marker(dir, stageFounded, next.cluster), nil, 0o600)
	}
	return size, errors.Join(err, syncPath(filepath.Dir(etcddisk.DatabasePath(dir))), syncPath(dir))
}

func readCopy(dec *gob.Decoder, database io.Writer) (entries []*raftpb.Entry, end copyEnd, err error) {
	for err == nil {
		var p piece
		switch err = dec.Decode(&p); {
		case err != nil:
		case p.End != nil:
			return entries, *p.End, nil
		case p.Fault != "":
			return nil, end, donorFault(p.Fault)
		case crc32.Checksum(p.Data, castagnoli) != p.CRC:
			err = errors.New("wrong checksum")
		case p.IsEntry:
			entry := &raftpb.Entry{}
			entries, err = append(entries, entry), proto.Unmarshal(p.Data, entry)
		default:
			_, err = database.Write(p.Data)
		}
	}
	return nil, end, fmt.Errorf("reading the copy: %w", err)
}

// adopt gives the donor's database a log that is this member's own.
func (m *Member) adopt(db etcddisk.Database, entries []*raftpb.Entry, end copyEnd, next step) error {
	members := db.Members()
	var voters []uint64
	for _, name := range m.names {
		if members[name] != nil {
			voters = append(voters, uint64(members[name].ID))
		}
	}
	if len(voters) != len(m.names) || len(members) != len(m.names) {
		return fmt.Errorf("its catalog's members are not %s", list(m.names))
	}
	db.Readdress(m.cfg.peerURLs())

	self := uint64(members[m.cfg.Name].ID)
	log := etcddisk.RaftLog{IDs: &pb.Metadata{NodeID: &self, ClusterID: &end.ClusterID}, Base: db.Applied()}
	for _, entry := range entries {
		if entry.GetIndex() > log.Last().Index+1 {
			return errors.New("its log moved on during the copy")
		} else if entry.GetIndex() > log.Base.Index {
			log.Entries = append(log.Entries, entry)
		}
	}
	if log.Last().Compare(next.fresh) < 0 {
		return errors.New("its log is not as fresh as it was")
	}
	log.State = &raftpb.HardState{
		Term:   new(max(next.term, log.Last().Term)),
		Vote:   &self, // see ForgoVote
		Commit: new(min(max(end.Commit, log.Base.Index), log.Last().Index)),
	}
	return etcddisk.CreateLog(m.disk.incoming(), log, voters)
}
