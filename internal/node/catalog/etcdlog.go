package catalog

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"

	"go.uber.org/zap/zapcore"
)

// etcdLog passes etcd's log on to slog. etcd warns of every slow request and
// every failed dial, so only its errors rise above debug.
type etcdLog struct {
	log      *slog.Logger
	stopping *atomic.Bool // closed listeners are then no errors
	fields   []zapcore.Field
}

func (l etcdLog) level(level zapcore.Level) slog.Level {
	if level > zapcore.ErrorLevel || level == zapcore.ErrorLevel && !l.stopping.Load() {
		return slog.LevelError
	}
	return slog.LevelDebug
}

func (l etcdLog) Enabled(level zapcore.Level) bool {
	return level > zapcore.DebugLevel && l.log.Enabled(context.Background(), l.level(level))
}

func (l etcdLog) With(fields []zapcore.Field) zapcore.Core {
	l.fields = slices.Concat(l.fields, fields)
	return l
}

func (l etcdLog) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if l.Enabled(entry.Level) {
		return checked.AddCore(entry, l)
	}
	return checked
}

func (l etcdLog) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	values := zapcore.NewMapObjectEncoder()
	var attrs []slog.Attr
	for _, field := range slices.Concat(l.fields, fields) {
		field.AddTo(values)
		attrs = append(attrs, slog.Any(field.Key, values.Fields[field.Key]))
	}
	l.log.LogAttrs(context.Background(), l.level(entry.Level), "etcd: "+entry.Message, attrs...)
	return nil
}

func (etcdLog) Sync() error { return nil }
