package s3

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	algorithm       = "AWS4-HMAC-SHA256"
	unsignedPayload = "UNSIGNED-PAYLOAD"
	emptySHA256     = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	timeLayout      = "20060102T150405Z"

	maxSkew          = 15 * time.Minute
	maxPresignedLife = 7 * 24 * time.Hour
)

// A signature is a request's verified Signature Version 4. The chunks of a
// streamed body continue its chain.
type signature struct {
	key         []byte
	time, scope string
	value       string
	payload     string // the body's SHA-256, or how the body is sent
}

func (s *signature) sign(kind string, lines ...string) string {
	text := strings.Join(append([]string{kind, s.time, s.scope}, lines...), "\n")
	return hex.EncodeToString(mac(s.key, text))
}

// verify checks the signature in a request's Authorization header, or in the
// query of a presigned URL. Any region is accepted.
func verify(r *http.Request, query url.Values, service, accessKey, secretKey string, now time.Time) (*signature, error) {
	var (
		sig                       = &signature{payload: r.Header.Get("X-Amz-Content-Sha256")}
		credential, signedHeaders string
		life                      = maxSkew
		tooOld                    = errSkewed
	)
	if fields, ok := strings.CutPrefix(r.Header.Get("Authorization"), algorithm+" "); ok {
		for field := range strings.SplitSeq(fields, ",") {
			switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
			case "Credential":
				credential = value
			case "SignedHeaders":
				signedHeaders = value
			case "Signature":
				sig.value = value
			}
		}
		sig.time, sig.payload = r.Header.Get("X-Amz-Date"), cmp.Or(sig.payload, emptySHA256)
	} else if query.Get("X-Amz-Algorithm") == algorithm {
		credential, signedHeaders = query.Get("X-Amz-Credential"), query.Get("X-Amz-SignedHeaders")
		sig.time, sig.value, sig.payload = query.Get("X-Amz-Date"), query.Get("X-Amz-Signature"), unsignedPayload
		seconds, err := strconv.ParseUint(query.Get("X-Amz-Expires"), 10, 32)
		if life, tooOld = time.Duration(seconds)*time.Second, errExpired; err != nil || life > maxPresignedLife {
			return nil, invalid("X-Amz-Expires must be at most a week, in seconds.")
		}
	} else {
		return nil, errUnsigned
	}

	var presented string
	presented, sig.scope, _ = strings.Cut(credential, "/")
	signedAt, err := time.Parse(timeLayout, sig.time)
	headers := strings.Split(signedHeaders, ";")
	switch {
	case presented != accessKey:
		return nil, errAccessKey
	case err != nil, !slices.Contains(headers, "host"),
		!strings.HasPrefix(sig.scope, sig.time[:8]+"/"), !strings.HasSuffix(sig.scope, "/"+service+"/aws4_request"):
		return nil, errUnsigned
	case now.Before(signedAt.Add(-maxSkew)):
		return nil, errSkewed
	case now.After(signedAt.Add(life)):
		return nil, tooOld
	}
	sig.key = []byte("AWS4" + secretKey)
	for part := range strings.SplitSeq(sig.scope, "/") {
		sig.key = mac(sig.key, part)
	}

	// Most clients sign the strictly escaped path, and a few the path as they sent it.
	rest := []string{canonicalQuery(query), canonicalHeaders(r, headers), signedHeaders, sig.payload}
	sent, _, _ := strings.Cut(r.RequestURI, "?")
	for _, path := range []string{escapePath(r.URL.Path), sent} {
		digest := sha256.Sum256([]byte(r.Method + "\n" + path + "\n" + strings.Join(rest, "\n")))
		if hmac.Equal([]byte(sig.sign(algorithm, hex.EncodeToString(digest[:]))), []byte(sig.value)) {
			return sig, nil
		}
	}
	return nil, errSignature
}

func canonicalQuery(query url.Values) string {
	var pairs [][2]string
	for name, values := range query {
		for _, value := range values {
			if name != "X-Amz-Signature" {
				pairs = append(pairs, [2]string{escape(name), escape(value)})
			}
		}
	}
	slices.SortFunc(pairs, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	joined := make([]string, len(pairs))
	for i, pair := range pairs {
		joined[i] = pair[0] + "=" + pair[1]
	}
	return strings.Join(joined, "&")
}

func canonicalHeaders(r *http.Request, names []string) string {
	var b strings.Builder
	for _, name := range names {
		values := r.Header.Values(name)
		switch name { // net/http keeps these apart from the other headers
		case "host":
			values = []string{r.Host}
		case "transfer-encoding":
			values = r.TransferEncoding
		case "content-length":
			values = []string{strconv.FormatInt(r.ContentLength, 10)}
		}
		b.WriteString(name + ":" + strings.Join(strings.Fields(strings.Join(values, ",")), " ") + "\n")
	}
	return b.String()
}

// escape percent-encodes all but letters, digits and "-._~".
func escape(s string) string { return strings.ReplaceAll(url.QueryEscape(s), "+", "%20") }

func escapePath(s string) string { return strings.ReplaceAll(escape(s), "%2F", "/") }

func mac(key []byte, text string) []byte {
	h := hmac.New(sha256.New, key)
	h.Write([]byte(text))
	return h.Sum(nil)
}
