package kafka

// ApiVersions, versions 0 to 4.
//
//   - A newer version is answered in version 0, with UNSUPPORTED_VERSION and the
//     list, so that the client can try again (KIP-511).
//   - No features are reported.

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func (c *conn) answerAPIVersions(r *request, out *encoder) error {
	resp := kmsg.NewPtrApiVersionsResponse()
	if r.version > r.api.newest {
		resp.ErrorCode = kerr.UnsupportedVersion.Code
	} else if decoded, err := r.decode(); err != nil {
		return err
	} else {
		req := decoded.(*kmsg.ApiVersionsRequest)
		resp.Version, c.plain = r.version, confusedByAliases(req.ClientSoftwareName, req.ClientSoftwareVersion)
	}
	for _, a := range c.server.apis {
		if a != nil {
			resp.ApiKeys = append(resp.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: int16(a.key), MinVersion: a.oldest, MaxVersion: a.newest})
		}
	}
	return out.message(resp)
}
