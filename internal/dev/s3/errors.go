package s3

import (
	"crypto/tls"
	"encoding/xml"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"syscall"
)

// An apiError is a refusal in S3's own words.
type apiError struct {
	XMLName xml.Name `xml:"Error"`
	status  int
	Code    string
	Message string
}

func (e *apiError) Error() string { return e.Code + ": " + e.Message }

func refusal(status int, code, message string) *apiError {
	return &apiError{status: status, Code: code, Message: message}
}

func invalid(message string) *apiError { return refusal(400, "InvalidArgument", message) }

var (
	errBadDigest      = refusal(400, "BadDigest", "The body does not match its checksum.")
	errIncompleteBody = refusal(400, "IncompleteBody", "The body is malformed or shorter than announced.")
	errKeyTooLong     = refusal(400, "KeyTooLongError", "A key may have at most 1,024 bytes.")
	errMalformedXML   = refusal(400, "MalformedXML", "A bulk delete must name 1 to 1,000 valid keys.")
	errTooLarge       = refusal(400, "EntityTooLarge", "The body is too large.")
	errPolicy         = refusal(400, "MalformedPolicyDocument", "A session policy may only allow lists of s3:GetObject and of objects or prefixes.")
	errToken          = refusal(400, "InvalidToken", "The token is malformed.")
	errTokenExpired   = refusal(400, "ExpiredToken", "The token has expired.")
	errDenied         = refusal(403, "AccessDenied", "The session's policy does not allow this request.")
	errUnsigned       = refusal(403, "AccessDenied", "Requests must be signed with Signature Version 4.")
	errExpired        = refusal(403, "AccessDenied", "Request has expired")
	errAccessKey      = refusal(403, "InvalidAccessKeyId", "The access key is unknown.")
	errSignature      = refusal(403, "SignatureDoesNotMatch", "The signature is wrong. Check the secret key.")
	errSkewed         = refusal(403, "RequestTimeTooSkewed", "The request's time is more than 15 minutes from the server's.")
	errNoSuchBucket   = refusal(404, "NoSuchBucket", "The bucket does not exist.")
	errNoSuchKey      = refusal(404, "NoSuchKey", "The key does not exist.")
	errConflict       = refusal(409, "ConditionalRequestConflict", "The key was deleted during the upload. Try again.")
	errExists         = refusal(412, "PreconditionFailed", "The key exists.")
	errPrecondition   = refusal(412, "PreconditionFailed", "The object has another ETag.")
	errRange          = refusal(416, "InvalidRange", "The range lies outside the object.")
	errInternal       = refusal(500, "InternalError", "An internal error occurred. Try again.")
	errNotImplemented = refusal(501, "NotImplemented", "This store has only PUT, also with If-None-Match: *, GET, HEAD, LIST v2, DELETE and bulk delete.")
	errSlowDown       = refusal(503, "SlowDown", "Reduce your request rate.")
	errUnavailable    = refusal(503, "ServiceUnavailable", "A node of the store is not answering.")
	errFull           = refusal(507, "InsufficientStorage", "The store's disk is full.")

	// errReset asks for the connection to be reset in place of a reply.
	errReset = errors.New("reset the connection")
)

// fail ends a request with err.
func (s *Server) fail(w http.ResponseWriter, r *http.Request, err error) {
	if errors.Is(err, errReset) {
		reset(w)
		return
	}
	api, ok := errors.AsType[*apiError](err)
	switch {
	case ok:
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		api = errFull
		s.complain.Do(func() { s.cfg.Logger.Error("the disk is full; PUTs are refused", "dir", s.disk.dir) })
	default:
		api = errInternal
		s.complain.Do(func() { s.cfg.Logger.Error("request failed", "method", r.Method, "path", r.URL.Path, "error", err) })
	}
	s.metrics.errors.WithLabelValues(api.Code).Inc()
	// A client that is still sending would see a broken pipe, and not the reply.
	if api.status >= 500 {
		_, _ = io.CopyN(io.Discard, r.Body, maxObjectBytes)
	}
	w.Header().Set("Content-Type", "application/xml")
	body := encodeXML(api)
	if isSTS(r) {
		body = encodeXML(struct {
			XMLName xml.Name `xml:"ErrorResponse"`
			Error   *apiError
		}{Error: api})
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(api.status)
	_, _ = w.Write(body)
}

// reset closes the connection with a TCP reset.
func reset(w http.ResponseWriter) {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	// Closing TLS would say goodbye first, which is not what a reset looks like.
	if sealed, ok := conn.(*tls.Conn); ok {
		conn = sealed.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
	_ = conn.Close()
}

func encodeXML(v any) []byte {
	body, err := xml.Marshal(v)
	if err != nil {
		panic(err) // replies are structs of strings and numbers
	}
	return append([]byte(xml.Header), body...)
}
