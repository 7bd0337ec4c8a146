package etcddisk

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Contents is what VerifyFile found in a database that etcd can safely open.
type Contents struct {
	Totals
	// Verified says that its digest is up to date and right. If not, it was last
	// written without a guard, and a wrong key or value may have passed.
	Verified bool
	Applied  Position
	Members  map[uint64]string // names by id
	Records  Checksums         // if they were asked for

	Digest      *Digest
	Bookmark    *Bookmark
	State       State
	voters      []uint64
	peerURLs    map[string][]string // by name
	spaceAlarms map[uint64]bool     // by member
	leases      map[int64]bool
	leased      map[string]int64 // the lease of each key that has one
	last        mvcc.Revision
	newest      record // the one at last, in bytes of its own
	previous    record // likewise, the newest value of an earlier revision
	denseAbove  int64  // no record is missing after this revision
}

// Names returns those of the members, in order.
func (c *Contents) Names() []string { return slices.Sorted(maps.Values(c.Members)) }

// IsAddressed reports whether Database.Readdress would change nothing.
func (c *Contents) IsAddressed(peerURLs map[string]string) bool {
	return maps.EqualFunc(c.peerURLs, peerURLs, func(stored []string, url string) bool { return slices.Equal(stored, []string{url}) })
}

// withBoltFile opens the newest transaction of a database that is not being written.
func withBoltFile(path string, fn func(boltFile) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	meta, err := newestBoltMeta(file)
	if err != nil {
		return err
	}
	return fn(boltFile{file, meta})
}

// VerifyFile reads all of a database that is not being written, and says what is wrong with it.
func VerifyFile(path string) (c *Contents, err error) {
	readAhead(path)
	err = withBoltFile(path, func(file boltFile) error {
		c, err = verify(file, Checksums{})
		return err
	})
	return c, err
}

// readAhead brings a file into the page cache, as etcd will anyway. After a loss of power none of it is there, and
// a walk in the tree's order would take one small read for each page. Any error is left to that walk.
func readAhead(path string) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	for buffer := make([]byte, 1<<20); err == nil; {
		_, err = file.Read(buffer)
	}
}

// verify reads all of a database, and says what is wrong with it. It fills
// Records, unless that is nil.
func verify(file boltFile, records Checksums) (*Contents, error) {
	c := &Contents{Records: records, Members: map[uint64]string{}, peerURLs: map[string][]string{}, spaceAlarms: map[uint64]bool{}, leases: map[int64]bool{}, leased: map[string]int64{}}
	buckets, err := file.walk(c.take)
	if err != nil {
		return nil, err
	}
	for _, name := range buckets {
		known := func(b backend.Bucket) bool { return b.String() == name }
		if !slices.ContainsFunc(schema.AllBuckets, known) {
			return nil, fmt.Errorf("etcd has no bucket %q", name)
		}
	}
	if err := errors.Join(c.checkDigest(), c.checkHistory(), c.checkMembers()); err != nil {
		return nil, err
	}
	return c, nil
}

// take checks one key. The digest covers only the records. etcd writes its few
// other keys by itself, so they are checked for what they must look like.
func (c *Contents) take(bucket string, key, value []byte) error {
	if bucket == "key" {
		return c.takeRecord(key, value)
	}
	c.State.add(bucket, key, value)

	var err error
	switch bucket {
	case "meta":
		err = c.takeMeta(string(key), value)
	case "members":
		var member membership.Member
		err = decodeStrictly(value, &member)
		if err == nil && (member.ID.String() != string(key) || member.IsLearner) {
			err = errors.New("it is another member")
		}
		c.Members[uint64(member.ID)] = member.Name
		c.peerURLs[member.Name] = member.PeerURLs
	case "lease":
		var lease leasepb.Lease
		err = proto.Unmarshal(value, &lease)
		if err == nil && !bytes.Equal(key, binary.BigEndian.AppendUint64(nil, uint64(lease.ID))) {
			err = errors.New("it is another lease")
		}
		c.leases[lease.ID] = true
	case "alarm":
		var alarm pb.AlarmMember
		err = proto.Unmarshal(key, &alarm)
		if alarm.Alarm == pb.AlarmType_NOSPACE {
			c.spaceAlarms[alarm.MemberID] = true
		}
	case "cluster":
		if string(key) != "clusterVersion" {
			err = errors.New("it is unknown")
		} else {
			err = checkVersion(value)
		}
	case "auth":
		if string(key) == "authRevision" && len(value) != 8 {
			err = errors.New("it is not a number")
		} else if string(key) == BookmarkKey {
			c.Bookmark = new(Bookmark)
			*c.Bookmark, err = decodeBookmark(value)
		}
	}
	if err != nil {
		return fmt.Errorf("key %q of bucket %s: %w", key, bucket, err)
	}
	return nil
}

func (c *Contents) takeRecord(id, stored []byte) error {
	r, err := parseRecord(id, stored)
	if err != nil {
		return err
	}
	sameWrite := r.Main == c.last.Main && r.Sub == c.last.Sub+1
	nextWrite := r.Main == max(c.last.Main, 1)+1 && r.Sub == 0
	switch {
	case !r.GreaterThan(c.last):
		return fmt.Errorf("revision %d is there twice", r.Main)
	case r.Sub > 0 && !sameWrite:
		c.denseAbove = r.Main
	case !sameWrite && !nextWrite:
		c.denseAbove = r.Main - 1
	}
	if r.Main > c.last.Main && !c.newest.deleted {
		c.previous, c.newest = c.newest, c.previous
	}
	c.last = r.Revision
	c.State.Revision = r.Main
	c.newest = record{deleted: r.deleted, key: append(c.newest.key[:0], r.key...), value: append(c.newest.value[:0], r.value...)}

	checksum := recordChecksum(id, stored)
	c.add(r.Revision, checksum)
	if c.Records != nil {
		c.Records[r.Revision] = checksum
	}
	if r.lease != 0 {
		c.leased[string(r.key)] = r.lease
	} else {
		delete(c.leased, string(r.key))
	}
	return nil
}

func (c *Contents) takeMeta(key string, value []byte) (err error) {
	number := func() uint64 {
		if len(value) != 8 {
			err = errors.New("it is not a number")
			return 0
		}
		return binary.BigEndian.Uint64(value)
	}
	var rev mvcc.Revision
	switch key {
	case "consistent_index":
		c.Applied.Index = number()
	case "term":
		c.Applied.Term = number()
	case "scheduledCompactRev":
		rev, err = parseRevision(value)
		c.Scheduled = rev.Main
	case "finishedCompactRev":
		rev, err = parseRevision(value)
		c.finished = rev.Main
	case "confState":
		var state raftpb.ConfState
		err = decodeStrictly(value, &state)
		c.voters = state.Voters
	case "storageVersion":
		err = checkVersion(value)
	case DigestKey:
		c.Digest = new(Digest)
		*c.Digest, err = DecodeDigest(value)
	default:
		// A new key, etcd's or ours, must be allowed here one release before it
		// is written.
		err = errors.New("it is unknown")
	}
	return err
}

func decodeStrictly(value []byte, v any) error {
	dec := json.NewDecoder(bytes.NewReader(value))
	dec.DisallowUnknownFields()
	if !json.Valid(value) {
		return errors.New("it is not JSON")
	}
	return dec.Decode(v)
}

// etcdVersions are those that a catalog can have stored. etcd starts a new
// cluster at the first, and refuses to run on one that it does not know.
var etcdVersions = []string{version.MinClusterVersion, version.V3_7.String()}

func checkVersion(value []byte) error {
	if !slices.Contains(etcdVersions, string(value)) {
		return fmt.Errorf("%q is not one of %s", value, strings.Join(etcdVersions, ", "))
	}
	return nil
}

func (c *Contents) checkDigest() error {
	switch d := c.Digest; {
	case d == nil:
	case c.Applied.Index < d.Applied:
		return fmt.Errorf("it has applied entry %d, but says %d", d.Applied, c.Applied.Index)
	case d.outdatedBy(c.Totals):
	case d.Totals != c.Totals:
		return fmt.Errorf("its records do not match its digest: found %+v, expected %+v", c.Totals, d.Totals)
	default:
		c.Verified = true
	}
	return nil
}

func (c *Contents) checkHistory() error {
	// One bit in a page's count of keys can empty the bucket that has both the position and the digest.
	if c.last.Main > 0 && c.Applied.Index == 0 {
		return errors.New("it has records, but does not say up to which entry")
	}
	if c.finished > c.Scheduled || c.Scheduled > c.Revision {
		return fmt.Errorf("it is at revision %d, but compacted to %d and being compacted to %d", c.Revision, c.finished, c.Scheduled)
	}
	if c.denseAbove > c.Scheduled {
		return fmt.Errorf("a record of revision %d is missing", c.denseAbove)
	}
	for key, lease := range c.leased {
		if !c.leases[lease] {
			return fmt.Errorf("the lease of key %q is missing", key)
		}
	}
	return nil
}

func (c *Contents) checkMembers() error {
	// The entries of the first term name the members, one by one.
	if c.Applied.Term <= 1 {
		return nil
	}
	if len(c.Members) == 0 || !slices.Equal(slices.Sorted(maps.Keys(c.Members)), slices.Sorted(slices.Values(c.voters))) {
		return errors.New("its members are not its voters")
	}
	if names := strings.Join(c.Names(), ", "); c.Digest != nil && c.Digest.members != names {
		return fmt.Errorf("its members are %s, and not %s", names, c.Digest.members)
	}
	return nil
}

// CheckAgainst says whether etcd can go on from this database with that log.
func (c *Contents) CheckAgainst(log RaftLog) error {
	commit, last := log.State.GetCommit(), log.Last().Index
	logged, isLogged := log.at(c.Applied.Index)
	switch {
	case commit < log.Base.Index || commit > last:
		return fmt.Errorf("its log goes from entry %d to %d, but is committed up to %d", log.Base.Index, last, commit)
	case !isLogged:
		return fmt.Errorf("its log goes from entry %d to %d, but its database is at %d", log.Base.Index, last, c.Applied.Index)
	case logged != c.Applied:
		return fmt.Errorf("entry %d is of term %d in its log, and of term %d in its database", logged.Index, logged.Term, c.Applied.Term)
	case c.hasFallen(log):
		return fmt.Errorf("its newest record is from after entry %d, which it says it has applied last", c.Applied.Index)
	}
	return nil
}

// VerifySnapshot reads a running database as of a snapshot, whose pages bbolt
// leaves alone until it is closed.
func VerifySnapshot(member string, snapshot backend.Snapshot) (*Contents, error) {
	var first firstPage
	_, _ = snapshot.WriteTo(&first) // which it cuts short
	meta, err := parseBoltMeta(first)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(DatabasePath(member))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return verify(boltFile{file, meta}, nil)
}

// A firstPage takes the meta page with which a snapshot begins, and no more.
type firstPage []byte

func (p *firstPage) Write(page []byte) (int, error) {
	*p = append(*p, page...)
	return 0, errors.New("enough")
}

// VerifyBytes is VerifyFile for a database in memory.
func VerifyBytes(data []byte) (*Contents, error) {
	file := bytes.NewReader(data)
	meta, err := newestBoltMeta(file)
	if err != nil {
		return nil, err
	}
	return verify(boltFile{file, meta}, Checksums{})
}
