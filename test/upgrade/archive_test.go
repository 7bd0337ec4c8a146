package upgrade

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/tarnhq/tarn/internal/dev/up"
)

// unkept are the parts of a cluster's folder that `tarn up` makes anew. Certificates would expire.
var unkept = []string{"logs", up.SecretsDir, up.InfoFile}

// pack writes a stopped cluster's folder to an archive.
func pack(dir, archive string) error {
	var packed bytes.Buffer
	compressor, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		return err
	}
	out := tar.NewWriter(compressor)
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		top, _, _ := strings.Cut(name, "/")
		spareLog := strings.HasSuffix(name, ".tmp") // 64 MB of zeros that etcd keeps ready
		if err != nil || slices.Contains(unkept, top) || spareLog {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		// PAX keeps nanoseconds, which are the stand-in store's ETags.
		header := &tar.Header{Name: name, Mode: 0o700, ModTime: info.ModTime(), Format: tar.FormatPAX}
		if entry.IsDir() {
			header.Typeflag = tar.TypeDir
			return out.WriteHeader(header)
		}
		data, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		header.Size = int64(len(data))
		if err := out.WriteHeader(header); err != nil {
			return err
		}
		_, err = out.Write(data)
		return err
	})
	if err := errors.Join(err, out.Close(), compressor.Close()); err != nil {
		return err
	}
	return os.WriteFile(archive, packed.Bytes(), 0o644)
}

// unpack reverses pack.
func unpack(archive, dir string) error {
	file, err := os.Open(archive)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()

	for in := tar.NewReader(decompressor); ; {
		header, err := in.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if err := unpackOne(header, in, filepath.Join(dir, header.Name)); err != nil {
			return err
		}
	}
}

func unpackOne(header *tar.Header, body io.Reader, path string) error {
	if header.Typeflag == tar.TypeDir {
		return os.MkdirAll(path, 0o700)
	}
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	// Most of etcd's log is zeros at its end, which need not be written.
	return errors.Join(
		os.WriteFile(path, bytes.TrimRight(data, "\x00"), 0o600),
		os.Truncate(path, header.Size),
		os.Chtimes(path, header.ModTime, header.ModTime),
	)
}
