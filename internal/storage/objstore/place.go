package objstore

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
)

// A maker is the kind of a store, named by the scheme of its URLs in Iceberg's metadata.
type maker string

const (
	amazon maker = "s3" // or anybody's imitation
	google maker = "gs"
	azure  maker = "abfss"
)

// EndpointSetting is where Tarn's own readers find the endpoint of a store that is not S3, in a table's config.
const EndpointSetting = "tarn.store-endpoint"

var (
	s3Bucket       = regexp.MustCompile(`^(?:s3://)?([^/]+)$`)
	googleBucket   = regexp.MustCompile(`^gs://([a-z0-9._-]+)$`)
	azureContainer = regexp.MustCompile(`^abfss://([a-z0-9-]+)@([a-z0-9]+)\.dfs\.([a-z0-9.-]+)$`)
)

// A place is what S3Config.Bucket and S3Config.Endpoints say together.
type place struct {
	maker           maker
	bucket, account string
	endpoints       []string // none only at Amazon, whose SDK finds them
}

func (cfg S3Config) place() (place, error) {
	var at place
	if parts := s3Bucket.FindStringSubmatch(cfg.Bucket); parts != nil {
		at = place{maker: amazon, bucket: parts[1]}
	} else if parts := googleBucket.FindStringSubmatch(cfg.Bucket); parts != nil {
		at = place{maker: google, bucket: parts[1], endpoints: []string{"https://storage.googleapis.com"}}
	} else if parts := azureContainer.FindStringSubmatch(cfg.Bucket); parts != nil {
		at = place{maker: azure, bucket: parts[1], account: parts[2], endpoints: []string{"https://" + parts[2] + ".blob." + parts[3]}}
	} else if cfg.Bucket == "" {
		return at, errors.New("objstore: no bucket is named")
	} else {
		return at, fmt.Errorf("objstore: the bucket %q is none of NAME, gs://NAME and abfss://CONTAINER@ACCOUNT.dfs.core.windows.net", cfg.Bucket)
	}
	for _, address := range cfg.Endpoints {
		if u, err := url.Parse(address); err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" {
			return at, fmt.Errorf("objstore: endpoint %q is not of the form http(s)://host[:port]", address)
		}
	}
	if len(cfg.Endpoints) > 0 {
		at.endpoints = cfg.Endpoints
	}
	return at, nil
}

// NeedsS3 returns why a setting that is only for S3 cannot be used, or nil.
func (cfg S3Config) NeedsS3(setting string) error {
	at, err := cfg.place()
	if err == nil && at.maker != amazon {
		err = fmt.Errorf("%s is only for S3, and the bucket is %s", setting, cfg.Bucket)
	}
	return err
}

// EngineSettings tell an Iceberg engine where the bucket is. They hold no keys.
func (cfg S3Config) EngineSettings() map[string]string {
	at, _ := cfg.place() // the store has been opened with it
	settings := map[string]string{}
	switch at.maker {
	case google:
		if len(cfg.Endpoints) > 0 {
			settings[EndpointSetting] = cfg.Endpoints[0]
			settings["gcs.service.host"] = cfg.Endpoints[0]
		}
	case azure:
		settings["adls.account-name"] = at.account
		if len(cfg.Endpoints) > 0 {
			settings[EndpointSetting] = cfg.Endpoints[0]
		}
	default:
		settings["client.region"] = cfg.Region
		settings["s3.region"] = cfg.Region
		if len(cfg.Endpoints) > 0 {
			settings["s3.endpoint"] = cfg.Endpoints[0]
			settings["s3.path-style-access"] = "true"
		}
	}
	return settings
}
