package kafka

import (
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// neverTold differs from every offset that a reply can have.
const neverTold = -2

var errWideFetch = fmt.Errorf("%w: a Fetch names more than %d partitions", dropOversized, maxFetchPartitions)

func (f *fetchCall) decode(in decoder, version int16, known *topic.Set) error {
	if version <= 14 {
		in.Int32() // replica id
	}
	f.limits.MaxWait = min(time.Duration(max(in.Int32(), 0))*time.Millisecond, maxFetchWait)
	f.limits.MinBytes = int(max(in.Int32(), 0))
	f.limits.MaxBytes = min(int(max(in.Int32(), 0)), maxFetchBytes)
	f.limits.MinBytes = min(f.limits.MinBytes, max(f.limits.MaxBytes, 1))
	in.Int8() // isolation level
	f.byID = version >= 13
	f.sessionEpoch = noSession
	if version >= 7 {
		f.sessionID, f.sessionEpoch = in.Int32(), in.Int32()
	}
	for range in.count(3) {
		ref, count := in.topicRef(f.byID, known), in.count(16)
		if len(f.named)+count > maxFetchPartitions {
			return errWideFetch
		}
		f.named = slices.Grow(f.named, count)
		for range count {
			f.named = append(f.named, decodeFetchPart(&in, version, ref))
		}
		in.skipTags()
	}
	if version >= 7 {
		for range in.count(3) {
			ref, count := in.topicRef(f.byID, known), in.count(4)
			if len(f.forgotten)+count > maxFetchPartitions {
				return errWideFetch
			}
			for range count {
				f.forgotten = append(f.forgotten, fetchPart{partitionRef: partitionRef{ref, in.Int32()}})
			}
			in.skipTags()
		}
	}
	if version >= 11 {
		in.string() // rack
	}
	in.skipTags()
	return in.err()
}

func decodeFetchPart(in *decoder, version int16, ref topicRef) fetchPart {
	part := fetchPart{partitionRef: partitionRef{ref, in.Int32()}, toldStart: neverTold, toldEnd: neverTold}
	if version >= 9 {
		in.Int32() // current leader epoch
	}
	part.offset = record.Offset(in.Int64())
	if version >= 12 {
		in.Int32() // last fetched epoch
	}
	if version >= 5 {
		in.Int64() // a follower's log start
	}
	part.maxBytes = in.Int32()
	in.skipTags()
	return part
}

// copiedBytes returns about how much of the reply is not shared.
func (f *fetchCall) copiedBytes() (size int) {
	const partitionHeadBytes, batchHeadBytes = 64, 8
	for _, i := range f.shown {
		size += partitionHeadBytes
		for _, b := range f.wants[i].Batches {
			size += batchHeadBytes
			if len(b.Built) < minSharedBytes+batchHeadBytes {
				size += len(b.Built)
			}
		}
	}
	return size
}

func (f *fetchCall) encode(out *encoder, r *request, code int16) {
	version := r.version
	out.reserve(f.copiedBytes())
	out.int32(r.throttleMillis)
	if version >= 7 {
		out.int16(code)
		out.int32(f.sessionID)
	}
	topics := 0
	for rest := f.shown; len(rest) > 0; rest = rest[f.sameTopic(rest):] {
		topics++
	}
	out.length(topics)
	for rest := f.shown; len(rest) > 0; {
		count := f.sameTopic(rest)
		out.topicRef(f.parts[rest[0]].ref)
		out.length(count)
		for _, i := range rest[:count] {
			encodeFetched(out, version, &f.wants[i])
		}
		out.noTags()
		rest = rest[count:]
	}
	out.noTags()
}

// sameTopic counts the leading parts of shown that have one topic.
func (f *fetchCall) sameTopic(shown []int) int {
	n := 1
	for n < len(shown) && f.parts[shown[n]].ref == f.parts[shown[0]].ref {
		n++
	}
	return n
}

func encodeFetched(out *encoder, version int16, w *read.Want) {
	code, end := offsetOrError(w.End, w.Err)
	replica := replicaFor(w)
	if replica != noReplica {
		code = 0
	}
	out.int32(w.Partition)
	out.int16(code)
	out.int64(end) // high watermark
	out.int64(end) // last stable offset
	if version >= 5 {
		_, start := offsetOrError(w.Start, w.Err)
		out.int64(start)
	}
	out.length(0) // aborted transactions
	if version >= 11 {
		out.int32(replica)
	}
	out.length(batchBytes(w.Batches))
	for i := range w.Batches {
		// A batch begins with its first offset, which its checksum leaves out.
		b := &w.Batches[i]
		out.int64(int64(b.First() + b.Shift))
		out.share(b.Built[8:])
	}
	out.noTags()
}
