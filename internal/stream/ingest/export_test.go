package ingest

// ProducersInMemory returns how many all lanes have.
func (w *Writer) ProducersInMemory() int64 { return w.producers.Load() }
