package main

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"os"
	"strings"

	"golang.org/x/oauth2/clientcredentials"

	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/publish"
)

// publishFlags are the same on every compactor.
type publishFlags struct {
	// These two let analysts find the tables in the catalog that they already have. Off because that catalog's rights
	// then apply, and not Tarn's ACLs. Set one where engines cannot mount Tarn's own. See journal/publishing-tables.md.
	PublishRest string `group:"Outside catalogs" placeholder:"URL" help:"An Iceberg REST catalog to keep every table in. Its login is TARN_PUBLISH_TOKEN, or ID:SECRET in TARN_PUBLISH_CREDENTIAL."`
	PublishGlue string `group:"Outside catalogs" placeholder:"URL" help:"The same for Glue, such as https://glue.us-east-1.amazonaws.com. It uses the store's keys and region."`

	PublishNamespace string `group:"Outside catalogs" default:"tarn" help:"The namespace or database there."`
	PublishRole      string `group:"Outside catalogs" placeholder:"ARN" help:"The role as which that catalog and its engines reach the bucket, or give their keys in TARN_PUBLISH_ACCESS_KEY and TARN_PUBLISH_SECRET_KEY. Nothing is published if it can write or delete."`
	STSEndpoint      string `name:"sts-endpoint" env:"TARN_STS_ENDPOINT" group:"Outside catalogs" placeholder:"URL" help:"Where to assume that role. Default: at --s3-endpoint, or else Amazon's STS."`
	PublishWarehouse string `group:"Outside catalogs" placeholder:"NAME" help:"The REST catalog's warehouse."`
	PublishTokenURL  string `name:"publish-token-url" group:"Outside catalogs" placeholder:"URL" help:"Its OAuth2 token endpoint. Default: the catalog's own."`
	PublishScope     string `group:"Outside catalogs" default:"catalog" help:"Its OAuth2 scope."`
	// Serves REST catalogs that cannot overwrite a pointer. Off because each table is then missing for a moment every
	// minute, and loses its grants. Turn it on if the log asks for it. See journal/publishing-tables.md.
	PublishRecreate bool `group:"Outside catalogs" help:"Update a table by dropping and registering it, if the REST catalog cannot overwrite. It is missing for a moment, and loses its own grants."`
}

// outside sends no request.
func (f publishFlags) outside(ctx context.Context, store objstore.S3Config) (o publish.Outside, _ error) {
	if f.PublishRest == "" && f.PublishGlue == "" {
		return o, nil
	}
	guest := objstore.Guest{
		LenderConfig: objstore.LenderConfig{Store: store, STSEndpoint: f.STSEndpoint, Role: f.PublishRole},
		Keys:         objstore.Keys{AccessKey: os.Getenv("TARN_PUBLISH_ACCESS_KEY"), SecretKey: os.Getenv("TARN_PUBLISH_SECRET_KEY")},
	}
	switch {
	case strings.Contains(store.Bucket, "://"):
		return o, errors.New("tables can be published only from a bucket that is reached through S3's API, since only there can Tarn check the catalog's rights")
	case (guest.Role == "") == (guest.Keys.AccessKey == ""):
		return o, errors.New("an outside catalog's clean-up could delete the only copy of events, so Tarn must check its rights; give either --publish-role or TARN_PUBLISH_ACCESS_KEY")
	case !isPlainURL(f.PublishRest) || !isPlainURL(f.PublishGlue) || !isPlainURL(f.PublishTokenURL):
		return o, errors.New("--publish-rest, --publish-glue and --publish-token-url take a URL with no password, such as https://catalog.example.com/api")
	}
	o.CheckReadsOnly = guest.CheckReadsOnly

	if f.PublishRest != "" {
		rest := &publish.REST{
			URL: f.PublishRest, Warehouse: f.PublishWarehouse, Namespace: f.PublishNamespace, Token: os.Getenv("TARN_PUBLISH_TOKEN"), Recreate: f.PublishRecreate,
		}
		if credential := os.Getenv("TARN_PUBLISH_CREDENTIAL"); credential != "" {
			id, secret, ok := strings.Cut(credential, ":")
			if !ok {
				return o, errors.New("TARN_PUBLISH_CREDENTIAL is not ID:SECRET")
			}
			tokenURL := cmp.Or(f.PublishTokenURL, strings.TrimSuffix(f.PublishRest, "/")+"/v1/oauth/tokens")
			rest.OAuth = &clientcredentials.Config{ClientID: id, ClientSecret: secret, TokenURL: tokenURL, Scopes: strings.Fields(f.PublishScope)}
		}
		o.Targets = append(o.Targets, rest)
	}
	if f.PublishGlue != "" {
		sign, err := objstore.NewSigner(ctx, store, "glue")
		if err != nil {
			return o, err
		}
		o.Targets = append(o.Targets, &publish.Glue{URL: f.PublishGlue, Database: f.PublishNamespace, Sign: sign})
	}
	return o, nil
}

// isPlainURL also holds for none.
func isPlainURL(text string) bool {
	address, err := url.Parse(text)
	return text == "" || err == nil && address.Host != "" && address.User == nil && strings.HasPrefix(address.Scheme, "http")
}
