package catalogserver

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
)

// A disk is a member's folder:
//
//	lock                                held by the running process
//	member/wal, member/snap             etcd's log and database
//	member/<stage>.<cluster>.<name>     an empty file that says whose they are
//	member/condemned                    an empty file: a majority holds other data
//	member/suspect                      an empty file: damage was seen, so a copy is better than this
//	last-damage                         what was last found wrong with this disk
//	snapshot                            a leader's database while it is validated
//	incoming/, replaced/                the new and the old member/ while a copy is installed
type disk struct{ dir, name string }

var stageNames = map[stage]string{stageWilling: "willing", stageFounded: "founded"}

func (d disk) member() string     { return filepath.Join(d.dir, "member") }
func (d disk) incoming() string   { return filepath.Join(d.dir, "incoming") }
func (d disk) spool() string      { return filepath.Join(d.dir, "snapshot") }
func (d disk) damageNote() string { return filepath.Join(d.dir, "last-damage") }
func (d disk) condemned() string  { return filepath.Join(d.member(), "condemned") }
func (d disk) suspect() string    { return filepath.Join(d.member(), "suspect") }
func (d disk) replaced() string   { return filepath.Join(d.dir, "replaced") }

func (d disk) marker(member string, s stage, cluster string) string {
	return filepath.Join(member, stageNames[s]+"."+cluster+"."+d.name)
}

// open locks the folder and undoes an install that was cut short.
func (d disk) open() (unlock func(), err error) {
	if err := os.MkdirAll(d.dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := fileutil.TryLockFile(filepath.Join(d.dir, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("folder %s is in use by another process: %w", d.dir, err)
	}
	if !fileutil.Exist(d.member()) && fileutil.Exist(d.replaced()) {
		err = os.Rename(d.replaced(), d.member())
	}
	if err == nil {
		err = errors.Join(os.MkdirAll(d.member(), 0o700), syncPath(d.dir), syncPath(filepath.Dir(d.dir)))
	}
	if err == nil {
		err = errors.Join(os.RemoveAll(d.incoming()), os.RemoveAll(d.replaced()), os.RemoveAll(d.spool()))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return func() { lock.Close() }, nil
}

// install puts incoming/ in the place of member/.
func (d disk) install() error {
	if err := os.Rename(d.member(), d.replaced()); err != nil {
		return err
	}
	if err := os.Rename(d.incoming(), d.member()); err != nil {
		return err
	}
	if err := syncPath(d.dir); err != nil {
		return err
	}
	return os.RemoveAll(d.replaced())
}

// identity reads the marker.
func (d disk) identity() (report, error) {
	self := report{Name: d.name}
	files, err := os.ReadDir(d.member())
	for _, file := range files {
		for s, prefix := range stageNames {
			parts := strings.SplitN(file.Name(), ".", 3)
			if len(parts) != 3 || parts[0] != prefix {
				continue
			}
			if parts[2] != d.name {
				return self, fmt.Errorf("%s holds the disk of member %s, not of %s", d.dir, parts[2], d.name)
			}
			self.Stage, self.Cluster = s, parts[1]
		}
	}
	return self, err
}

// advance moves the marker to the next stage of founding.
func (d disk) advance(cluster string) error {
	willing := d.marker(d.member(), stageWilling, cluster)
	err := os.Rename(willing, d.marker(d.member(), stageFounded, cluster))
	if errors.Is(err, fs.ErrNotExist) {
		err = os.WriteFile(willing, nil, 0o600)
	}
	return errors.Join(err, syncPath(d.member()))
}

// clearLog removes what an interrupted founding left.
func (d disk) clearLog() error {
	return errors.Join(os.RemoveAll(etcddisk.WALDir(d.member())), os.RemoveAll(filepath.Dir(etcddisk.DatabasePath(d.member()))))
}

// ownDisk is what a member finds in its folder when it starts.
type ownDisk struct {
	log      etcddisk.RaftLog
	database *etcddisk.Contents // nil if no log was begun, or if there is a fault
	fault    error
	// wantsCopy says that an earlier process saw damage, or that a donor's log did not meet this one.
	wantsCopy bool
	pending   bool            // database is a leader's snapshot that has yet to be put in place
	received  etcddisk.Suffix // what keep is to append
}

func (o *ownDisk) records() etcddisk.Checksums {
	if o.database == nil {
		return nil
	}
	return o.database.Records
}

// examine reads the whole log and database. It writes nothing, so a disk that is
// only full never looks damaged.
func (d disk) examine() *ownDisk {
	if !fileutil.Exist(etcddisk.WALDir(d.member())) {
		return d.examineWithoutLog()
	}
	if fileutil.Exist(d.condemned()) {
		return &ownDisk{fault: errors.New("a majority of the members hold other data")}
	}
	var database *etcddisk.Contents
	var err error
	var verifying sync.WaitGroup
	verifying.Go(func() { database, err = etcddisk.VerifyFile(etcddisk.DatabasePath(d.member())) })
	log, logFault := etcddisk.ReadLog(d.member())
	verifying.Wait()
	if logFault != nil {
		return &ownDisk{fault: fmt.Errorf("its log: %w", logFault)}
	}
	if !log.Begun() {
		return d.examineWithoutLog()
	}

	// etcd records a leader's snapshot in the log before it puts that database in
	// place, and after a crash in between it starts from the snapshot's file.
	pending := filepath.Join(d.member(), "snap", fmt.Sprintf("%016x.snap.db", log.Base.Index))
	isPending := err == nil && database.Applied.Index < log.Base.Index && fileutil.Exist(pending)
	if isPending {
		database, err = etcddisk.VerifyFile(pending)
	}
	if err == nil {
		err = database.CheckAgainst(log)
	}
	if err != nil {
		return &ownDisk{fault: fmt.Errorf("its database: %w", err)}
	}
	return &ownDisk{log: log, database: database, pending: isPending, wantsCopy: fileutil.Exist(d.suspect())}
}

// examineWithoutLog tells an interrupted founding, whose files may be removed, from
// a disk that has lost its log, whose database may be the only one left.
func (d disk) examineWithoutLog() *ownDisk {
	// etcd creates the file before it writes the first pages.
	if file, err := os.Stat(etcddisk.DatabasePath(d.member())); errors.Is(err, fs.ErrNotExist) || err == nil && file.Size() == 0 {
		return &ownDisk{}
	}
	database, err := etcddisk.VerifyFile(etcddisk.DatabasePath(d.member()))
	if err != nil {
		return &ownDisk{fault: fmt.Errorf("it has no log, and its database: %w", err)}
	}
	// The entries of the first term only name the members.
	if database.Applied.Term > 1 {
		return &ownDisk{fault: fmt.Errorf("its log is gone, though its database has applied %d entries", database.Applied.Index)}
	}
	return &ownDisk{}
}

// condemn makes the disk count as damaged, although it passes its own checks.
func (d disk) condemn() error {
	return errors.Join(os.WriteFile(d.condemned(), nil, 0o600), syncPath(d.member()))
}

// inspect reports on the disk. One that is damaged counts as lost, but is left
// as it is until a copy replaces it.
func (d disk) inspect(own *ownDisk, names []string) (report, error) {
	self, err := d.identity()
	if err != nil {
		return self, err
	}
	// A good disk that is given up leaves the others less to spare.
	if errors.Is(own.fault, fs.ErrPermission) {
		return self, own.fault
	}
	nameless := self.Stage != stageFounded && fileutil.Exist(etcddisk.WALDir(d.member()))
	if own.fault != nil || nameless {
		self.Stage, self.Damaged = stageEmpty, true
		return self, nil
	}
	if own.database == nil {
		return self, nil
	}
	// A database that has yet to apply the first entries knows only some.
	stored := own.database.Names()
	complete := own.database.Applied.Term > 1
	if len(stored) > len(names) || complete && !slices.Equal(stored, names) {
		return self, fmt.Errorf("this catalog was founded by %s, and its members cannot be changed to %s", list(stored), list(names))
	}
	self.Stage, self.Last, self.Term = stageLogged, own.log.Last(), own.log.State.GetTerm()
	return self, nil
}

// keep prepares the member's own log and database for a start. own then has the log as it was left.
func (d disk) keep(own *ownDisk, term uint64, peerURLs map[string]string) error {
	settled := own.database.Settled(own.log)
	log, err := etcddisk.ExtendLog(d.member(), term, own.received)
	if err != nil {
		return err
	}
	own.log = log
	// Opening a database goes through all its pages, so it is left to etcd unless something must change.
	if at, fits := own.database.Bookmarked(log); fits && at == own.database.Applied && own.database.IsAddressed(peerURLs) && !own.pending {
		return nil
	}
	return etcddisk.WithDatabase(d.member(), func(db etcddisk.Database) error {
		db.Readdress(peerURLs)
		// It is another if a leader's snapshot is still to take its place.
		if db.Applied() != own.database.Applied {
			return nil
		}
		db.SetApplied(settled)
		db.RenewBookmark(own.database.State.Revision)
		return nil
	})
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
