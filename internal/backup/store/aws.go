package store

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	credentialsTimeout = 30 * time.Second
	// Temporary credentials are renewed so long before they end, so that a transfer does not outlast them.
	renewalMargin = transferTimeout
)

// awsSettings are those of the environment and the profile, as AWS's own SDK reads them.
type awsSettings struct {
	endpoint, region string
	credentials      *credentials.Credentials
	// roots is nil unless a bundle of certificates is named.
	roots *x509.CertPool
}

// loadAWSSettings reads only files. Credentials are fetched by the first request.
func loadAWSSettings(region string) (awsSettings, error) {
	// The SDK asks for a role's credentials in this region, and has no default for it.
	const stsRegion = "us-east-1"
	found, err := config.LoadDefaultConfig(context.Background(), config.WithRegion(region))
	if err != nil {
		return awsSettings{}, fmt.Errorf("reading the AWS settings: %w", err)
	}
	signing, err := config.LoadDefaultConfig(context.Background(), config.WithRegion(cmp.Or(found.Region, stsRegion)),
		config.WithCredentialsCacheOptions(func(o *aws.CredentialsCacheOptions) { o.ExpiryWindow = renewalMargin }))
	if err != nil {
		return awsSettings{}, fmt.Errorf("reading the AWS settings: %w", err)
	}
	settings := awsSettings{
		endpoint:    cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), aws.ToString(found.BaseEndpoint), "https://s3.amazonaws.com"),
		region:      found.Region,
		credentials: credentials.New(awsCredentials{signing.Credentials}),
	}
	if client, ok := found.HTTPClient.(*awshttp.BuildableClient); ok {
		settings.roots = client.GetTransport().TLSClientConfig.RootCAs
	}
	return settings, nil
}

// awsCredentials gives the SDK's credentials to the S3 client.
type awsCredentials struct{ source aws.CredentialsProvider }

func (a awsCredentials) Retrieve() (credentials.Value, error) {
	ctx, cancel := context.WithTimeout(context.Background(), credentialsTimeout)
	defer cancel()
	c, err := a.source.Retrieve(ctx)
	if err != nil {
		return credentials.Value{}, fmt.Errorf("found no AWS credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE: %w", err)
	}
	return credentials.Value{
		AccessKeyID: c.AccessKeyID, SecretAccessKey: c.SecretAccessKey, SessionToken: c.SessionToken, SignerType: credentials.SignatureV4,
	}, nil
}

func (a awsCredentials) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return a.Retrieve()
}

// IsExpired has each request ask the SDK, which keeps credentials for as long as they last.
func (awsCredentials) IsExpired() bool { return true }
