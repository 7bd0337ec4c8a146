package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// maxLayoutFiles is how many of a chain's newest files are asked for their columns.
const maxLayoutFiles = 32

// maxSurveyBytes bounds what is read of a table whose samples leave in doubt which columns hold JSON text.
// The columns may be null in every row, and the table is not folded until the repair is done.
// A request counts for at least leastSurveyBytes.
const (
	maxSurveyBytes   = 1 << 30
	leastSurveyBytes = 256 << 10
)

// decodeKeys decodes a table's keys, as far as they can be. It plans the fix of
// the first that cannot, and reports whether the rest of the table can be looked at.
func (t *tableAttempt) decodeKeys(ctx context.Context, items []catalog.Item) (usable bool, _ error) {
	var sound, damaged []catalog.Item
	for _, item := range items {
		_, err := index.DecodeTable(t.topic.ID, [][]catalog.Item{{item}})
		switch {
		case err == nil:
			sound = append(sound, item)
		case errors.Is(err, envelope.ErrVersion):
			return false, err
		default:
			t.suspect(item.Key)
			damaged = append(damaged, item)
		}
	}
	var err error
	if t.table, err = index.DecodeTable(t.topic.ID, [][]catalog.Item{sound}); err != nil {
		return false, err
	}
	layoutKey := index.LayoutKey(t.topic.ID)
	switch {
	case t.onlyIndexes:
		return len(damaged) == 0, nil
	case len(damaged) > 0:
		return false, t.repairKey(ctx, damaged[0])
	case t.table.LayoutRevision == 0 && t.table.Root.Iceberg.LayoutVersion() > 0:
		t.suspect(layoutKey)
		return false, t.repairKey(ctx, catalog.Item{Key: layoutKey})
	}
	return true, nil
}

func (t *tableAttempt) repairKey(ctx context.Context, item catalog.Item) error {
	txn := catalog.Txn{If: []catalog.Cond{catalog.Unchanged(item.Key, item.Revision), t.topics.Unchanged(t.topic)}}
	t.commit = func(ctx context.Context) error { return t.send(ctx, cluster.NoObjects, txn) }
	if strings.HasPrefix(item.Key, index.ProposalPrefix) {
		txn.Then = []catalog.Op{catalog.Delete(catalog.Key(item.Key))}
		t.repaired(item.Key, "dropped the proposal; compactors make its file again")
		return nil
	}

	originals, err := t.originals(ctx, cataloglog.Damaged{Item: item})
	if err != nil {
		return err
	}
	// A value can also be unreadable under a good checksum, and the bucket then has the same.
	if original := originals[item.Key]; original != nil && !bytes.Equal(original, item.Value) {
		txn.Then = []catalog.Op{catalog.Put(item.Key, original)}
		t.repaired(item.Key, putBack)
		return nil
	}
	if item.Key == index.RootKey(t.topic.ID) {
		return fmt.Errorf("catalog key %s is damaged, and no backup has its value; see docs/operate/recovery.md", item.Key)
	}

	values, err := t.past(ctx, catalog.Key(item.Key))
	if err != nil {
		return err
	}
	layout, files, err := t.deriveLayout(ctx)
	if err != nil {
		return fmt.Errorf("catalog key %s is damaged, and cannot be derived: %w", item.Key, err)
	}
	action := "took the columns from the newest table files; compactors tie the schemas to them again"
	past, found := t.pastLayoutFor(layout, values)
	if found {
		layout = past
		action = "put back an earlier layout from a backup; no table file is newer than that"
	} else if layout, err = t.completeLayout(ctx, layout, files); err != nil {
		return fmt.Errorf("catalog key %s is damaged, and cannot be derived: %w", item.Key, err)
	}
	// The lost layout may have been newer than every file, and a compactor may
	// still have it. Its version must not be given to other columns.
	version := max(layout.Version, t.table.Root.Iceberg.LayoutVersion()) + skippedVersions
	if !found {
		layout = evolve.Derived(tablefile.Layout{}, layout, version)
	}
	layout.Version = version
	txn.If = append(txn.If, catalog.Unchanged(index.RootKey(t.topic.ID), t.table.Root.Revision))
	txn.Then = t.table.SetLayout(layout).Then
	t.repaired(item.Key, "%s", action)
	return nil
}

// pastLayoutFor returns one of values that is at least as new as derived, the layout of the newest files.
// It knows what the files do not tell: which field each column is, and whether a string is text or JSON.
func (t *tableAttempt) pastLayoutFor(derived tablefile.Layout, values []catalog.Item) (_ tablefile.Layout, found bool) {
	for _, value := range values {
		past, err := index.DecodeTable(t.topic.ID, [][]catalog.Item{{value}})
		if err == nil && past.Layout.Version >= derived.Version && tablefile.HasGrown(past.Layout, derived) {
			return past.Layout, true
		}
	}
	return tablefile.Layout{}, false
}

// layoutFiles are all of a table's files. samples are the newest and the oldest of each band.
type layoutFiles struct{ samples, others []*index.Node }

// deriveLayout returns a layout with the columns of the newest files. Layouts only
// grow, so those are all that any file has.
func (t *tableAttempt) deriveLayout(ctx context.Context) (_ tablefile.Layout, _ layoutFiles, _ error) {
	var files, oldest, others []*index.Node
	for _, p := range t.table.Proposals {
		files = append(files, index.FileNode(p.Object, p.Info))
	}
	for _, band := range t.table.Root.Bands() {
		chain, err := t.readChain(ctx, band)
		if err != nil {
			return tablefile.Layout{}, layoutFiles{}, err
		}
		if slices.ContainsFunc(chain, func(s stretch) bool { return s.lost != "" }) {
			return tablefile.Layout{}, layoutFiles{}, errors.New("the index is damaged too")
		}
		chain = slices.DeleteFunc(chain, func(s stretch) bool { return !s.node.HasObject() })
		// Names sort by age. A file of the oldest rows may be the one that was written last.
		slices.SortStableFunc(chain, func(a, b stretch) int { return cmp.Compare(a.node.Object, b.node.Object) })
		for i, s := range chain {
			switch {
			case i >= len(chain)-maxLayoutFiles:
				files = append(files, s.node)
			case i < maxLayoutFiles:
				oldest = append(oldest, s.node)
			default:
				others = append(others, s.node)
			}
		}
	}

	var newest tablefile.Layout
	for _, file := range files {
		if !file.HasObject() {
			continue
		}
		var layout tablefile.Layout
		err := inspect.Confirm(ctx, func(ctx context.Context) error {
			footer, err := t.readFooter(ctx, file.Object, file.Footer)
			if err == nil {
				layout, err = footer.Columns()
			}
			return err
		})
		if err != nil {
			return tablefile.Layout{}, layoutFiles{}, err
		}
		newest = slices.MaxFunc([]tablefile.Layout{newest, layout}, func(a, b tablefile.Layout) int { return cmp.Compare(a.Version, b.Version) })
	}
	return newest, layoutFiles{samples: append(files, oldest...), others: others}, nil
}

// completeLayout adds to a derived layout what only the files' rows can tell.
func (t *tableAttempt) completeLayout(ctx context.Context, layout tablefile.Layout, files layoutFiles) (_ tablefile.Layout, err error) {
	if layout.Extra && len(layout.Typed) > 0 {
		var survey shred.TextSurvey
		err = t.surveyTexts(ctx, layout, files, &survey)
		layout = survey.Complete(layout)
	}
	return layout, err
}

// surveyTexts finds out what a derived layout's columns hold, from the first page group of each
// sample. While that leaves a doubt it reads on, through whole files.
func (t *tableAttempt) surveyTexts(ctx context.Context, layout tablefile.Layout, files layoutFiles, survey *shred.TextSurvey) error {
	for _, file := range files.samples {
		if _, err := t.surveyFile(ctx, file, survey, 1); err != nil {
			return err
		}
	}
	bytesLeft := maxSurveyBytes
	for _, file := range slices.Concat(files.others, files.samples) {
		if bytesLeft <= 0 || !survey.IsUndecided(layout.Typed) {
			break
		}
		readBytes, err := t.surveyFile(ctx, file, survey, math.MaxInt)
		if err != nil {
			return err
		}
		bytesLeft -= readBytes
	}
	survey.Partial = bytesLeft <= 0
	return nil
}

// surveyFile shows a survey the first page groups of a file. It passes over
// damage: the rest of the repair fixes that, and needs a layout first.
func (t *tableAttempt) surveyFile(ctx context.Context, file *index.Node, survey *shred.TextSurvey, groups int) (readBytes int, _ error) {
	if !file.HasObject() {
		return 0, nil
	}
	var footer *tablefile.Footer
	err := inspect.Confirm(ctx, func(ctx context.Context) (err error) {
		footer, err = t.readFooter(ctx, file.Object, file.Footer)
		return err
	})
	for group := 0; err == nil && group < min(groups, len(footer.Groups)); group++ {
		err = inspect.Confirm(ctx, func(ctx context.Context) error {
			data, err := objstore.GetAll(ctx, t.store, file.Object, footer.Groups[group].Ranges())
			if err != nil {
				return err
			}
			readBytes += max(len(data), leastSurveyBytes)
			return footer.SurveyTexts(group, data, survey)
		})
	}
	if inspect.Damage(err) {
		return readBytes, nil
	}
	return readBytes, err
}

// skippedVersions is more than a layout grows between two files.
const skippedVersions = 100
