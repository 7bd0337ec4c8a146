package s3

import (
	"bufio"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	crc32cHeader    = "x-amz-checksum-crc32c"
	copyBufferBytes = 256 << 10
	maxTrailers     = 16
)

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

// optionalChecksums are computed only for a request that carries one.
var optionalChecksums = map[string]func() hash.Hash{
	"content-md5":              md5.New,
	"x-amz-checksum-crc32":     func() hash.Hash { return crc32.NewIEEE() },
	"x-amz-checksum-crc64nvme": func() hash.Hash { return crc64.New(crc64.MakeTable(0x9a6c9329ac4bc9b5)) },
	"x-amz-checksum-sha1":      sha1.New,
	"x-amz-checksum-sha256":    sha256.New,
}

// copyBody copies the request's body to dst, without any aws-chunked framing,
// and returns its CRC32C and size. It fails unless the body is complete, has at
// most limit bytes, and matches every checksum and signature that came with it.
func (x *exchange) copyBody(dst io.Writer, limit int64) (checksum uint32, size int64, err error) {
	header := x.r.Header
	crc := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	hashes := map[string]hash.Hash{crc32cHeader: crc}
	writers := []io.Writer{dst, crc}
	for name, newHash := range optionalChecksums {
		if header.Get(name) != "" || strings.EqualFold(header.Get("X-Amz-Trailer"), name) {
			hashes[name] = newHash()
			writers = append(writers, hashes[name])
		}
	}

	var (
		source    io.Reader = x.r.Body
		announced           = x.r.ContentLength
		signed    hash.Hash
	)
	if strings.HasPrefix(x.signature.payload, "STREAMING-") {
		source = &chunkReader{in: bufio.NewReader(source), signature: x.signature, previous: x.signature.value, trailer: header}
		if announced, err = strconv.ParseInt(header.Get("X-Amz-Decoded-Content-Length"), 10, 64); err != nil {
			announced = -1
		}
	} else if x.signature.payload != unsignedPayload {
		signed = sha256.New()
		writers = append(writers, signed)
	}
	if announced > limit {
		return 0, 0, errTooLarge
	}

	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	size, err = io.CopyBuffer(io.MultiWriter(writers...), io.LimitReader(clientReader{source}, limit+1), buffer[:])
	x.arrived = time.Now()
	switch {
	case err != nil:
		return 0, size, err
	case size > limit:
		return 0, size, errTooLarge
	case announced >= 0 && size != announced:
		return 0, size, errIncompleteBody
	case signed != nil && hex.EncodeToString(signed.Sum(nil)) != x.signature.payload:
		return 0, size, errBadDigest
	}
	for name, h := range hashes {
		if want := header.Get(name); want != "" && want != base64.StdEncoding.EncodeToString(h.Sum(nil)) {
			return 0, size, errBadDigest
		}
	}
	return crc.Sum32(), size, nil
}

// clientReader blames the client for read errors, to tell them from the disk's.
type clientReader struct{ io.Reader }

func (c clientReader) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	if err != nil && err != io.EOF && err != errSignature {
		err = errIncompleteBody
	}
	return n, err
}

// A chunkReader decodes aws-chunked, which is
//
//	(<hex size>[;chunk-signature=<hex>] CRLF <data> CRLF)*  0[;…] CRLF  (<name>:<value> CRLF)*  CRLF
type chunkReader struct {
	in        *bufio.Reader
	signature *signature
	trailer   http.Header // receives the trailing checksum

	left              int64     // of the current chunk
	digest            hash.Hash // of the current chunk, if chunks are signed
	claimed, previous string    // signatures of the current chunk and the one before
	done              bool
}

func (c *chunkReader) Read(p []byte) (int, error) {
	if c.left == 0 && !c.done {
		if err := c.beginChunk(); err != nil {
			return 0, err
		}
	}
	if c.done {
		return 0, io.EOF
	}
	n, err := c.in.Read(p[:min(int64(len(p)), c.left)])
	if c.digest != nil {
		c.digest.Write(p[:n])
	}
	if c.left -= int64(n); err != nil {
		return n, errIncompleteBody
	}
	if c.left > 0 {
		return n, nil
	}
	if rest, err := c.line(); err != nil || rest != "" {
		return n, errIncompleteBody
	}
	return n, c.checkChunk()
}

func (c *chunkReader) beginChunk() error {
	line, err := c.line()
	if err != nil {
		return errIncompleteBody
	}
	line, c.claimed, _ = strings.Cut(line, ";chunk-signature=")
	if c.left, err = strconv.ParseInt(line, 16, 64); err != nil || c.left < 0 {
		return errIncompleteBody
	}
	if !strings.HasPrefix(c.signature.payload, "STREAMING-UNSIGNED") {
		c.digest = sha256.New()
	}
	if c.left > 0 {
		return nil
	}
	c.done = true
	for range maxTrailers {
		line, err := c.line()
		if err != nil {
			break
		}
		if name, value, ok := strings.Cut(line, ":"); ok && strings.HasPrefix(strings.ToLower(name), "x-amz-checksum-") {
			c.trailer.Set(name, strings.TrimSpace(value))
		}
	}
	return c.checkChunk()
}

func (c *chunkReader) checkChunk() error {
	if c.digest == nil {
		return nil
	}
	c.previous = c.signature.sign(algorithm+"-PAYLOAD", c.previous, emptySHA256, hex.EncodeToString(c.digest.Sum(nil)))
	if c.previous != c.claimed {
		return errSignature
	}
	return nil
}

// line reads a line, which the size of c.in's buffer bounds.
func (c *chunkReader) line() (string, error) {
	line, err := c.in.ReadSlice('\n')
	return strings.TrimRight(string(line), "\r\n"), err
}
