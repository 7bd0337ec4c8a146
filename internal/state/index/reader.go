package index

import (
	"bytes"
	"context"
	"fmt"
	"iter"

	"github.com/tarnhq/tarn/internal/base/loading"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A cacheKey names a page or a section. Objects never change, so nothing that
// is cached can be out of date.
type cacheKey struct {
	object    string
	offset    int64
	namesOnly bool
}

// A Reader reads file indexes through a cache. It loads only the band that it
// is asked about, and is safe for concurrent use.
type Reader struct {
	store objstore.Store
	cache *loading.Cache[cacheKey, *page]
}

// NewReader returns a Reader that caches about cacheBytes.
func NewReader(store objstore.Store, cacheBytes int) *Reader {
	return &Reader{store: store, cache: loading.NewCache[cacheKey](cacheBytes, (*page).memory)}
}

// Walk yields a band's chain in order. It goes into the pages for which enter
// holds, and yields the others whole. An error ends the sequence.
func (r *Reader) Walk(ctx context.Context, root *Root, band Band, enter func(*Node) bool) iter.Seq2[*Node, error] {
	return func(yield func(*Node, error) bool) {
		s, ok := root.sectionOfBand(band)
		if !ok {
			return
		}
		if head, err := r.section(ctx, root, s); err != nil {
			yield(nil, err)
		} else {
			r.walk(ctx, head.nodes, enter, yield)
		}
	}
}

func (r *Reader) walk(ctx context.Context, nodes []*Node, enter func(*Node) bool, yield func(*Node, error) bool) bool {
	for _, n := range nodes {
		if n.IsFile() || !enter(n) {
			if !yield(n, nil) {
				return false
			}
			continue
		}
		p, err := r.page(ctx, n)
		if err != nil {
			yield(nil, err)
			return false
		}
		if !r.walk(ctx, p.nodes, enter, yield) {
			return false
		}
	}
	return true
}

// Files yields all of a table's files, also those that have no object. Each
// partition's come in offset order.
func (r *Reader) Files(ctx context.Context, root *Root) iter.Seq2[*Node, error] {
	return func(yield func(*Node, error) bool) {
		for _, band := range root.Bands() {
			for n, err := range r.Walk(ctx, root, band, func(*Node) bool { return true }) {
				if !yield(n, err) || err != nil {
					return
				}
			}
		}
	}
}

// A Chain is a band's files at a glance.
type Chain struct {
	// Nodes are the newest files, after at most one page that sums up all others.
	Nodes []*Node
	// Ends holds the End of each partition from FirstPartition on.
	Ends           Offsets
	FirstPartition int32
}

// Chains returns every band's Chain, for one GET at most.
func (r *Reader) Chains(ctx context.Context, root *Root) ([]Chain, error) {
	pages, err := r.sections(ctx, root)
	chains := make([]Chain, len(pages))
	for i, p := range pages {
		chains[i] = Chain{p.nodes, p.ends, root.sections[i].firstPartition}
	}
	return chains, err
}

// Objects calls visit with every object that root's index names: its own, and
// the table files. It caches only the names, so asking again is cheap even for
// a table whose pages would not fit.
func (r *Reader) Objects(ctx context.Context, root *Root, visit func(object string)) error {
	return r.Names(ctx, root, func(name string, isObject bool) {
		if isObject {
			visit(name)
		}
	})
}

// Names is Objects, but also tells of the files that are all holes, and so have a name and no object.
func (r *Reader) Names(ctx context.Context, root *Root, visit func(name string, isObject bool)) error {
	for _, object := range root.Objects() {
		visit(object, true)
	}
	sections, err := r.sections(ctx, root)
	for i := 0; err == nil && i < len(sections); i++ {
		err = r.objects(ctx, sections[i].nodes, visit)
	}
	return err
}

func (r *Reader) objects(ctx context.Context, nodes []*Node, visit func(string, bool)) error {
	for _, n := range nodes {
		visit(n.Object, n.HasObject())
		if n.IsFile() {
			continue
		}
		p, err := r.cache.Get(ctx, cacheKey{object: n.Object, namesOnly: true}, func() (*page, error) {
			p, err := r.loadPage(ctx, n)
			if err == nil {
				for _, child := range p.nodes {
					child.Runs = nil
				}
			}
			return p, err
		})
		if err == nil {
			err = r.objects(ctx, p.nodes, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) page(ctx context.Context, n *Node) (*page, error) {
	return r.cache.Get(ctx, cacheKey{object: n.Object}, func() (*page, error) { return r.loadPage(ctx, n) })
}

func (r *Reader) loadPage(ctx context.Context, n *Node) (*page, error) {
	data, err := r.store.Get(ctx, n.Object, objstore.Range{Length: n.Size})
	if err != nil {
		return nil, err
	}
	p, err := decodePage(data)
	if err == nil && !n.sums(p.nodes) {
		err = fmt.Errorf("%w: the page is not the one that its parent describes", envelope.ErrCorrupt)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.Object, err)
	}
	return p, nil
}

// sums reports whether children cover exactly n's stretch, one level lower.
func (n *Node) sums(children []*Node) bool {
	at := n.From
	for _, child := range children {
		if child.From != at || child.Height != n.Height-1 {
			return false
		}
		at = child.To
	}
	return at == n.To && len(children) == n.Children
}

func (r *Reader) section(ctx context.Context, root *Root, s section) (*page, error) {
	return r.cache.Get(ctx, cacheKey{object: root.head, offset: s.Offset}, func() (*page, error) {
		data, err := r.head(ctx, root, s.Range)
		if err != nil {
			return nil, err
		}
		return decodeSection(root.head, data)
	})
}

func (r *Reader) head(ctx context.Context, root *Root, part objstore.Range) ([]byte, error) {
	if root.inline != nil {
		return root.inline[part.Offset:][:part.Length], nil
	}
	return r.store.Get(ctx, root.head, part)
}

// sections returns the whole head, for one GET at most.
func (r *Reader) sections(ctx context.Context, root *Root) (pages []*page, err error) {
	var head []byte
	for _, s := range root.sections {
		key := cacheKey{object: root.head, offset: s.Offset}
		p, cached := r.cache.Find(key)
		if !cached && head == nil {
			last := root.sections[len(root.sections)-1]
			head, err = r.head(ctx, root, objstore.Range{Length: last.Offset + last.Length})
		}
		if !cached && err == nil {
			p, err = r.cache.Get(ctx, key, func() (*page, error) {
				return decodeSection(root.head, bytes.Clone(head[s.Offset:s.Offset+s.Length]))
			})
		}
		if err != nil {
			return nil, err
		}
		pages = append(pages, p)
	}
	return pages, nil
}

func decodeSection(object string, data []byte) (*page, error) {
	p, err := decodePage(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", object, err)
	}
	p.stored = data
	return p, nil
}
