package etcddisk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
)

// The layout of a bbolt file, in the machine's byte order.
const (
	boltMagic         = 0xED0CDAED
	PageHeaderBytes   = 16 // id, flags, count, overflow
	elementBytes      = 16 // of a branch or a leaf
	bucketHeaderBytes = 16 // root page, sequence
	metaBytes         = 64 // with its checksum
	branchPage        = 0x01
	leafPage          = 0x02
	bucketElement     = 0x01

	// maxTreeDepth is far more than any file has.
	maxTreeDepth = 32
)

var native = binary.NativeEndian

// A boltMeta says where one transaction's tree is.
type boltMeta struct {
	pageBytes   int64
	root, pages uint64
	txn         uint64
}

func parseBoltMeta(page []byte) (boltMeta, error) {
	if len(page) < PageHeaderBytes+metaBytes {
		return boltMeta{}, errors.New("the file is too short")
	}
	meta := page[PageHeaderBytes:][:metaBytes]
	sum := fnv.New64a()
	sum.Write(meta[:56])
	if native.Uint32(meta) != boltMagic || native.Uint64(meta[56:]) != sum.Sum64() {
		return boltMeta{}, errors.New("a meta page fails its checksum")
	}
	return boltMeta{
		pageBytes: int64(native.Uint32(meta[8:])),
		root:      native.Uint64(meta[16:]),
		pages:     native.Uint64(meta[40:]),
		txn:       native.Uint64(meta[48:]),
	}, nil
}

// newestBoltMeta returns the one of a file's two meta pages that bbolt would use.
func newestBoltMeta(file io.ReaderAt) (boltMeta, error) {
	read := func(offset int64) (boltMeta, error) {
		page := make([]byte, PageHeaderBytes+metaBytes)
		if _, err := file.ReadAt(page, offset); err != nil {
			return boltMeta{}, fmt.Errorf("reading a meta page: %w", err)
		}
		return parseBoltMeta(page)
	}
	first, err := read(0)
	if err != nil {
		return read(int64(os.Getpagesize()))
	}
	second, err := read(first.pageBytes)
	if err == nil && second.txn > first.txn {
		return second, nil
	}
	return first, nil
}

// A boltFile reads one transaction of a bbolt file, and trusts none of its bytes.
//
// bbolt cannot do that. It follows offsets through mapped memory unchecked, and
// even its own consistency check panics on a goroutine that no caller can guard.
type boltFile struct {
	io.ReaderAt
	boltMeta
}

// A boltVisitor gets the keys of each bucket in order. They are valid only
// during the call.
type boltVisitor func(bucket string, key, value []byte) error

// walk checks every page that is in use, and returns the names of the buckets.
func (f boltFile) walk(visit boltVisitor) (buckets []string, err error) {
	if _, err := f.ReadAt(make([]byte, 1), int64(f.pages)*f.pageBytes-1); err != nil {
		return nil, fmt.Errorf("the file has fewer than its %d pages: %w", f.pages, err)
	}
	used := make([]bool, f.pages)
	top := treeWalk{file: f, used: used, flags: bucketElement}
	top.visit = func(name, header []byte) error {
		bucket := string(name)
		buckets = append(buckets, bucket)
		if len(header) < bucketHeaderBytes {
			return fmt.Errorf("bucket %q has no header", bucket)
		}
		inner := treeWalk{file: f, used: used}
		inner.visit = func(key, value []byte) error { return visit(bucket, key, value) }
		if root := native.Uint64(header); root != 0 {
			return inner.descend(root, 0, nil)
		}
		// A small bucket keeps its only page behind its header.
		return inner.page(header[bucketHeaderBytes:], maxTreeDepth-1, nil)
	}
	return buckets, top.descend(f.root, 0, nil)
}

// A treeWalk goes through one bucket's pages.
type treeWalk struct {
	file  boltFile
	used  []bool // by page, shared by all trees of the file
	flags uint32 // what every leaf element must have
	visit func(key, value []byte) error

	last    []byte // the key before
	buffers [maxTreeDepth][]byte
}

// descend walks the subtree at a page. Its first key must be first, if that is given.
func (w *treeWalk) descend(id uint64, depth int, first []byte) error {
	if depth >= maxTreeDepth {
		return errors.New("its tree is too deep")
	}
	page, err := w.read(id, depth)
	if err != nil {
		return fmt.Errorf("page %d: %w", id, err)
	}
	return w.page(page, depth, first)
}

// read returns a page with its overflow pages, in the buffer of that depth.
func (w *treeWalk) read(id uint64, depth int) ([]byte, error) {
	if id < 2 || id >= w.file.pages {
		return nil, errors.New("it is outside the file")
	}
	fill := func(pages uint64) ([]byte, error) {
		size := int64(pages) * w.file.pageBytes
		if int64(cap(w.buffers[depth])) < size {
			w.buffers[depth] = make([]byte, size)
		}
		page := w.buffers[depth][:size]
		_, err := w.file.ReadAt(page, int64(id)*w.file.pageBytes)
		return page, err
	}
	page, err := fill(1)
	if err != nil {
		return nil, err
	}
	pages := 1 + uint64(native.Uint32(page[12:]))
	if native.Uint64(page) != id || id+pages > w.file.pages {
		return nil, errors.New("its header is wrong")
	}
	for i := id; i < id+pages; i++ {
		if w.used[i] {
			return nil, errors.New("it is used twice")
		}
		w.used[i] = true
	}
	if pages > 1 {
		return fill(pages)
	}
	return page, nil
}

func (w *treeWalk) page(page []byte, depth int, first []byte) error {
	if len(page) < PageHeaderBytes {
		return errors.New("a page has no header")
	}
	kind, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	mayBeEmpty := kind == leafPage && first == nil
	switch {
	case kind != branchPage && kind != leafPage:
		return errors.New("a page is neither a branch nor a leaf")
	case PageHeaderBytes+count*elementBytes > len(page), count == 0 && !mayBeEmpty:
		return errors.New("a page has a wrong count")
	}

	// bbolt packs the keys and values behind the elements without a gap. So a
	// wrong count, offset or length shows in any bucket, checksum or not.
	next := int64(PageHeaderBytes + count*elementBytes)
	for i := range count {
		at := PageHeaderBytes + i*elementBytes
		e := parseElement(page[at:], kind)
		end := next + e.keyBytes + e.valueBytes
		if int64(at)+e.offset != next || e.keyBytes == 0 || end > int64(len(page)) {
			return fmt.Errorf("element %d of a page is out of place", i)
		}
		key, value := page[next:next+e.keyBytes], page[next+e.keyBytes:end]
		next = end
		if i == 0 && first != nil && !bytes.Equal(key, first) {
			return errors.New("a page does not begin where its parent says")
		}

		var err error
		if kind == branchPage {
			err = w.descend(e.child, depth+1, key)
		} else {
			err = w.leaf(e.flags, key, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *treeWalk) leaf(flags uint32, key, value []byte) error {
	if flags != w.flags {
		return fmt.Errorf("key %q has the wrong flags", key)
	}
	if bytes.Compare(key, w.last) <= 0 {
		return fmt.Errorf("key %q is out of order", key)
	}
	w.last = append(w.last[:0], key...)
	return w.visit(key, value)
}

// An element locates one key of a page.
type element struct {
	offset, keyBytes, valueBytes int64  // the offset counts from the element
	flags                        uint32 // in a leaf
	child                        uint64 // in a branch
}

func parseElement(data []byte, kind uint16) element {
	word := func(i int) int64 { return int64(native.Uint32(data[4*i:])) }
	if kind == branchPage {
		return element{offset: word(0), keyBytes: word(1), child: native.Uint64(data[8:])}
	}
	return element{flags: uint32(word(0)), offset: word(1), keyBytes: word(2), valueBytes: word(3)}
}
