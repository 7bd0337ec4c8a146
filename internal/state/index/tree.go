package index

import (
	"context"
	"slices"
)

// A chain's newest files are in the head, which every commit rewrites. All
// older ones hang below the head's first node, in a copy-on-write B-tree. So a
// commit costs the same at any age, and a seek grows by one read for each
// factor of fanout.
const (
	fanout       = 64
	maxHeadFiles = 24
	minHeadFiles = 8 // what sealing leaves, since recent files are read most
)

// summary describes consecutive nodes as one.
func summary(nodes []*Node) *Node {
	sum := &Node{
		Height: nodes[0].Height + 1, Children: len(nodes),
		From: nodes[0].From, To: nodes[len(nodes)-1].To,
		MinCommit: nodes[0].MinCommit, MaxCommit: nodes[0].MaxCommit,
		Typing: sumTyping(nodes),
	}
	var runs [bandPartitions]Run
	for _, n := range nodes {
		sum.MinCommit, sum.MaxCommit = min(sum.MinCommit, n.MinCommit), max(sum.MaxCommit, n.MaxCommit)
		for _, r := range n.Runs {
			if all := &runs[r.Partition%bandPartitions]; all.End == 0 {
				*all = r
			} else {
				all.End = r.End
				all.MaxTimestamp = max(all.MaxTimestamp, r.MaxTimestamp)
				all.Holes = all.Holes.Plus(r.Holes)
			}
		}
	}
	sum.Runs = slices.Clone(slices.DeleteFunc(runs[:], func(r Run) bool { return r.End == 0 }))
	slices.SortFunc(sum.Runs, func(a, b Run) int { return int(a.Partition - b.Partition) })
	return sum
}

func (e *Edit) children(ctx context.Context, n *Node) ([]*Node, error) {
	p, err := e.written[n.Object], error(nil)
	if p == nil {
		if p, err = e.reader.page(ctx, n); err != nil {
			return nil, err
		}
	}
	return p.nodes, nil
}

// walk visits the files that end after from, until visit returns false.
func (e *Edit) walk(ctx context.Context, nodes []*Node, from Serial, visit func(*Node) bool) (more bool, err error) {
	for _, n := range nodes {
		if n.To <= from {
			continue
		}
		if n.IsFile() {
			more = visit(n)
		} else {
			var children []*Node
			if children, err = e.children(ctx, n); err == nil {
				more, err = e.walk(ctx, children, from, visit)
			}
		}
		if !more || err != nil {
			return false, err
		}
	}
	return true, nil
}

// files returns the first n files that end after from.
func (e *Edit) files(ctx context.Context, nodes []*Node, from Serial, n int) (files []*Node, err error) {
	_, err = e.walk(ctx, nodes, from, func(file *Node) bool {
		files = append(files, file)
		return len(files) < n
	})
	return files, err
}

// split returns the chain's tree, as a list of at most one page, and its head files.
func (c *chain) split() (tree, files []*Node) {
	if len(c.nodes) > 0 && !c.nodes[0].IsFile() {
		return c.nodes[:1], c.nodes[1:]
	}
	return nil, c.nodes
}

// splice puts files in the place of a chain's stretch [from, to).
func (e *Edit) splice(ctx context.Context, c *chain, from, to Serial, files []*Node) (err error) {
	tree, recent := c.split()
	if len(tree) > 0 && from < tree[0].To {
		if tree, err = e.spliceTree(ctx, tree, from, to, files); err != nil {
			return err
		}
		files = nil
	}
	c.nodes = slices.Concat(tree, spliceFiles(recent, from, to, files))
	return nil
}

// seal moves a chain's older head files into its tree.
func (e *Edit) seal(ctx context.Context, c *chain) (err error) {
	tree, recent := c.split()
	if len(recent) <= maxHeadFiles {
		return nil
	}
	old, recent := recent[:len(recent)-minHeadFiles], recent[len(recent)-minHeadFiles:]
	if len(tree) == 0 {
		tree = e.top(e.pack(old, nil))
	} else if tree, err = e.spliceTree(ctx, tree, old[0].From, old[0].From, old); err != nil {
		return err
	}
	c.nodes = slices.Concat(tree, recent)
	return nil
}

func (e *Edit) spliceTree(ctx context.Context, tree []*Node, from, to Serial, files []*Node) ([]*Node, error) {
	tree, err := e.spliceLevel(ctx, tree, from, to, files)
	for tree = e.top(tree); err == nil && len(tree) == 1 && tree[0].Height > 1 && tree[0].Children == 1; {
		tree, err = e.children(ctx, tree[0])
	}
	return tree, err
}

// top puts pages under one.
func (e *Edit) top(pages []*Node) []*Node {
	for len(pages) > 1 {
		pages = e.pack(pages, nil)
	}
	return pages
}

// spliceLevel returns nodes of the same height that hold the result. It repacks
// the pages that it touches together with a left neighbour that has room, so
// merging, which moves from left to right, leaves full pages behind it.
func (e *Edit) spliceLevel(ctx context.Context, nodes []*Node, from, to Serial, files []*Node) ([]*Node, error) {
	if nodes[0].IsFile() {
		return spliceFiles(nodes, from, to, files), nil
	}
	first := 0
	for first < len(nodes)-1 && nodes[first].To <= from {
		first++
	}
	end := first + 1
	for end < len(nodes) && nodes[end].From < to {
		end++
	}
	if first > 0 && nodes[first-1].Children < fanout {
		first--
	}
	var below []*Node
	old := map[*Node][]*Node{}
	for _, n := range nodes[first:end] {
		children, err := e.children(ctx, n)
		if err != nil {
			return nil, err
		}
		below, old[n] = append(below, children...), children
	}
	below, err := e.spliceLevel(ctx, below, from, to, files)
	if err != nil {
		return nil, err
	}
	return slices.Concat(nodes[:first], e.pack(below, old), nodes[end:]), nil
}

func spliceFiles(nodes []*Node, from, to Serial, files []*Node) []*Node {
	first := 0
	for first < len(nodes) && nodes[first].To <= from {
		first++
	}
	end := first
	for end < len(nodes) && nodes[end].From < to {
		end++
	}
	return slices.Concat(nodes[:first], files, nodes[end:])
}

// pack puts nodes into pages. A page of old that would come out the same is kept.
func (e *Edit) pack(nodes []*Node, old map[*Node][]*Node) (pages []*Node) {
chunks:
	for chunk := range slices.Chunk(nodes, fanout) {
		for n, children := range old {
			if slices.Equal(children, chunk) {
				pages = append(pages, n)
				continue chunks
			}
		}
		n, p := summary(chunk), &page{nodes: slices.Clone(chunk)}
		p.stored = p.encode()
		n.Object, n.Size = e.name("page"), int64(len(p.stored))
		e.written[n.Object], pages = p, append(pages, n)
	}
	return pages
}
