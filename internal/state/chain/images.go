package chain

// An image's name tells its kind and its revisions, so nobody can guess it. Each image of keys
// therefore has a link beside it, in the node's chain of Keys. Its revision is its generation.

import (
	"context"
	"fmt"
	"path"
	"slices"
)

// ImageFolder holds the images of the catalog.
const ImageFolder = "backups/"

// An image is a link's entry for one.
type image struct {
	Revision uint64 `json:"revision"`
	// Names are all that it may be stored under.
	Names []string `json:"names"`

	linked bool // a link that counts has it
}

// PutImage calls create, which must store an image with objstore.CreateAny, and under no other names. It
// returns nil only once a link that counts has them too. After an error it may be stored all the same.
func (w *Writer) PutImage(ctx context.Context, revision uint64, names []string, create func(context.Context) error) error {
	own := &image{Revision: revision, Names: names}
	s := w.beginImage(own)
	defer w.endImage(s, own)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	// The link goes beside the image, so that it costs no round trip.
	linked := make(chan error, 1)
	go func() { linked <- w.linkUntil(ctx, s, func() bool { return own.linked }) }()
	if err := create(ctx); err != nil {
		return fencedIfTaken(err)
	}
	if err := <-linked; err != nil {
		return fmt.Errorf("storing the link to %s: %w", names[0], err)
	}
	return nil
}

func (w *Writer) beginImage(own *image) *sequence {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.living(own.Revision)
	s.wantedImages = append(s.wantedImages, own)
	return s
}

func (w *Writer) endImage(s *sequence, own *image) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s.wantedImages = slices.DeleteFunc(s.wantedImages, func(im *image) bool { return im == own })
}

// followImages probes the names of each image of which no copy is listed.
func (r *walker) followImages(ctx context.Context, images []*image) error {
	var names []string
	for _, im := range images {
		if im != nil && !slices.ContainsFunc(im.Names, func(name string) bool { return r.stored[name] }) {
			names = append(names, im.Names...)
		}
	}
	// A fence is told from an object only in its own folders.
	names = slices.DeleteFunc(names, func(name string) bool { return path.Dir(name)+"/" != ImageFolder })
	present, err := r.probeAll(ctx, names)

	r.mu.Lock()
	defer r.mu.Unlock()
	r.found.Images = append(r.found.Images, present...)
	return err
}
