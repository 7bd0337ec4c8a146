package peer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/wake"
)

const (
	// maxQueuedBytes bounds what waits to be written to one link. It is several seconds of a writer's traffic.
	maxQueuedBytes = 16 << 20
	// keptBytes bounds each buffer that a link keeps between messages.
	keptBytes = 64 << 10
	// farewellTime is how long a link that is being closed may take over its last messages.
	farewellTime = 100 * time.Millisecond
)

var errClogged = errors.New("the other broker reads too slowly")

// A pipe is what both ends of a link do: it queues, writes and reads frames.
type pipe struct {
	network *Network
	open    context.Context
	end     context.CancelCauseFunc
	due     chan struct{} // something is queued

	queuing sync.Mutex
	queued  []byte
}

func newPipe(n *Network) *pipe {
	p := &pipe{network: n, due: make(chan struct{}, 1)}
	p.open, p.end = context.WithCancelCause(n.running)
	return p
}

// send queues messages, to be written together. It never blocks.
func (p *pipe) send(messages ...any) {
	p.queuing.Lock()
	defer p.queuing.Unlock()
	if len(p.queued) > maxQueuedBytes {
		p.end(errClogged)
	}
	if p.open.Err() != nil {
		return
	}
	for _, m := range messages {
		p.queued = appendFrame(p.queued, m)
	}
	wake.Notify(p.due)
}

// pump passes each message that arrives to handle, until the pipe ends. It closes the socket, and returns why.
func (p *pipe) pump(socket io.ReadWriteCloser, maxFrameBytes int, handle func(any) error) error {
	var writing sync.WaitGroup
	defer writing.Wait()
	written := make(chan struct{})
	writing.Go(func() {
		p.end(p.write(socket))
		close(written)
	})
	writing.Go(func() {
		<-p.open.Done()
		select {
		case <-written:
		case <-time.After(farewellTime):
		}
		_ = socket.Close() // which ends the reading too
	})
	p.end(p.read(socket, maxFrameBytes, handle))
	return context.Cause(p.open)
}

func (p *pipe) write(socket io.Writer) error {
	var frames []byte
	for last := false; !last; {
		select {
		case <-p.due:
		case <-p.open.Done():
			last = true
		}
		if cap(frames) > keptBytes {
			frames = nil
		}
		p.queuing.Lock()
		frames, p.queued = p.queued, frames[:0]
		p.queuing.Unlock()
		if len(frames) == 0 {
			continue
		}
		if _, err := socket.Write(frames); err != nil {
			return err
		}
		p.network.sentBytes.Add(float64(len(frames)))
	}
	return nil
}

func (p *pipe) read(socket io.Reader, maxFrameBytes int, handle func(any) error) error {
	in := bufio.NewReaderSize(socket, keptBytes/2)
	for p.open.Err() == nil {
		frame, err := readFrame(in, maxFrameBytes)
		if err != nil {
			return err
		}
		message, err := decode(frame)
		if err != nil {
			return err
		}
		if err := handle(message); err != nil {
			return err
		}
	}
	return nil
}

// readFrame returns the next frame, without its size. It is valid until the next read.
func readFrame(in *bufio.Reader, maxBytes int) ([]byte, error) {
	var head [sizeBytes]byte
	if _, err := io.ReadFull(in, head[:]); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(head[:]))
	if size > int64(maxBytes) {
		return nil, fmt.Errorf("%w: a frame of %d bytes", errMalformed, size)
	}
	if size <= int64(in.Size()) {
		frame, err := in.Peek(int(size))
		_, _ = in.Discard(len(frame)) // they are buffered
		return frame, err
	}
	// Announcing a large frame earns no memory. The buffer grows as it arrives.
	var frame bytes.Buffer
	_, err := io.CopyN(&frame, in, size)
	return frame.Bytes(), err
}
