package etcddisk

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// FullDisk is what an operator is told when a member stops for want of space.
const FullDisk = "this member's disk is full; make room, and start the member again"

// etcdLog passes etcd's log on to slog. etcd warns of every slow request and
// every failed dial, so only its errors rise above debug.
type etcdLog struct {
	log      *slog.Logger
	stopping *atomic.Bool // closed listeners are then no errors
	fields   []zapcore.Field
}

// NewLogger returns one for etcd that writes to log. Once stopping is set, only what ends etcd is an error.
func NewLogger(log *slog.Logger, stopping *atomic.Bool, options ...zap.Option) *zap.Logger {
	return zap.New(etcdLog{log: log, stopping: stopping}, options...)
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
	level := l.level(entry.Level)
	for _, field := range slices.Concat(l.fields, fields) {
		if (abandoned(field) || tooEarly(field)) && entry.Level <= zapcore.ErrorLevel {
			level = slog.LevelDebug
		}
		field.AddTo(values)
		attrs = append(attrs, slog.Any(field.Key, values.Fields[field.Key]))
	}
	l.log.LogAttrs(context.Background(), level, "etcd: "+entry.Message, attrs...)
	// After these levels etcd panics or exits. It cannot go on, but a full disk is no bug.
	if entry.Level >= zapcore.PanicLevel && isOutOfSpace(entry, fields) {
		l.log.Error("stopping", "reason", FullDisk)
		os.Exit(1)
	}
	return nil
}

func isOutOfSpace(entry zapcore.Entry, fields []zapcore.Field) bool {
	text := entry.Message
	for _, field := range fields {
		if err, ok := field.Interface.(error); ok {
			text += err.Error()
		}
	}
	return SaysOutOfSpace(text)
}

// SaysOutOfSpace goes by the text, since etcd and its database do not wrap every error.
func SaysOutOfSpace(text string) bool {
	return strings.Contains(text, syscall.ENOSPC.Error()) || strings.Contains(text, syscall.EDQUOT.Error())
}

// abandoned reports whether field is the error of a request whose client stopped waiting.
func abandoned(field zapcore.Field) bool {
	err, _ := field.Interface.(error)
	return errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}

// tooEarly reports whether field is the error of a look at a new database, which etcd
// may take before its first term is stored. It looks again a few seconds later.
func tooEarly(field zapcore.Field) bool {
	err, _ := field.Interface.(error)
	return err != nil && strings.HasSuffix(err.Error(), "missing term information")
}

func (etcdLog) Sync() error { return nil }
