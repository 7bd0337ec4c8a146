package ingest

// A block's batches lie scattered over many requests, and leave the processor's cache between one step and the next.
// A loop that does real work would wait for each in turn. These loops only read, so their misses overlap.
// Their results mean nothing, and keep the compiler from dropping the reads. See journal/write-path-cpu.md.

const cacheLine = 64

// warmBatches reads a field from each cacheLine of a Batch.
//
//go:noinline
func warmBatches(batches []*Batch) (sum int) {
	for _, b := range batches {
		sum += int(b.Partition) + int(b.Digest) + int(b.Restamping) + int(b.Offset) + int(b.slot)
	}
	return sum
}

//go:noinline
func warmRecords(batches []*Batch) (sum byte) {
	const enough = 1024 // the processor reads further ahead by itself
	for _, b := range batches {
		for i := 0; i < min(len(b.Records), enough); i += cacheLine {
			sum += b.Records[i]
		}
	}
	return sum
}

// warmResults reads what finish will change, in batches that are not finished yet.
//
//go:noinline
func warmResults(batches []*Batch) (sum int) {
	for _, b := range batches {
		sum += int(b.Offset) + int(b.slot)
	}
	for _, b := range batches {
		sum += int(b.request.waiting.Load())
	}
	return sum
}
