package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
)

// defaultRegion is what servers without regions expect in a signature.
const defaultRegion = "us-east-1"

// maxIdleConnections spares the parallel reads of queries a handshake each.
const maxIdleConnections = 128

// A bucket is a Store on an S3-compatible server. The client makes up to three attempts at each request.
type bucket struct {
	client *s3.Client
	name   string
	// prefix is empty or ends with a slash.
	prefix string
}

// bucketSettings holds the parts of an s3:// URL.
type bucketSettings struct {
	name, prefix, endpoint, region string
	usesInstanceRole               bool
}

// parseBucketURL quotes no part of location that may be a secret.
func parseBucketURL(location string) (settings bucketSettings, err error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.Host == "" || parsed.Port() != "" || parsed.Fragment != "" || strings.Contains(location, "@") {
		return settings, errors.New("the URL is not of the form s3://BUCKET/PREFIX?endpoint=URL&region=NAME; " +
			"credentials belong in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return settings, fmt.Errorf("the URL has an invalid query: %w", err)
	}
	settings.name, settings.prefix = parsed.Host, strings.TrimLeft(strings.TrimRight(parsed.Path, "/")+"/", "/")
	for key, values := range query {
		switch value := values[0]; {
		case len(values) > 1:
			return settings, fmt.Errorf("the URL has the parameter %q %d times", key, len(values))
		case key == "endpoint" && (strings.HasPrefix(value, "https://") || strings.HasPrefix(value, "http://")):
			settings.endpoint = value
		case key == "region":
			settings.region = value
		case key == "instance_role" && value == "true":
			settings.usesInstanceRole = true
		default:
			return settings, fmt.Errorf("the URL has the invalid parameter %q, expected endpoint=https://HOST, region=NAME or instance_role=true", key)
		}
	}
	return settings, nil
}

func openBucket(location string) (Store, error) {
	settings, err := parseBucketURL(location)
	if err != nil {
		return nil, err
	}
	metadataState := imds.ClientDisabled
	if settings.usesInstanceRole {
		metadataState = imds.ClientDefaultEnableState
	}
	loaded, err := config.LoadDefaultConfig(context.Background(),
		config.WithRegion(settings.region), config.WithEC2IMDSClientEnableState(metadataState), config.WithLogger(logging.Nop{}),
		config.WithHTTPClient(awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
			transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
		})))
	if err != nil {
		return nil, fmt.Errorf("read the settings for bucket %s: %w", settings.name, err)
	}
	return &bucket{name: settings.name, prefix: settings.prefix, client: s3.NewFromConfig(loaded, func(options *s3.Options) {
		if settings.endpoint != "" {
			options.BaseEndpoint = &settings.endpoint
		}
		options.Region, options.UsePathStyle = cmp.Or(options.Region, defaultRegion), options.BaseEndpoint != nil
		// Several compatible servers reject trailing checksums. Callers verify what they read.
		options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		options.APIOptions = append(options.APIOptions, setAcceptEncodingAfterSigning)
	})}, nil
}

// setAcceptEncodingAfterSigning keeps that header out of the signature, because Google Cloud Storage changes it before it verifies one.
func setAcceptEncodingAfterSigning(stack *middleware.Stack) error {
	step, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	if err != nil {
		return err
	}
	return stack.Finalize.Add(step, middleware.After)
}

// wrapError names the object, and adds the error of package io or fs that the HTTP status stands for.
func (b *bucket) wrapError(name string, err error) error {
	if err == nil {
		return nil
	}
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		switch response.HTTPStatusCode() {
		case http.StatusNotFound:
			return fmt.Errorf("s3://%s/%s%s: %w: %w", b.name, b.prefix, name, fs.ErrNotExist, err)
		case http.StatusRequestedRangeNotSatisfiable:
			return b.newTruncationError(name)
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) {
		err = errors.New(err.Error()) // A broken connection or a missing credentials file says nothing about the object.
	}
	return fmt.Errorf("s3://%s/%s%s: %w", b.name, b.prefix, name, err)
}

func (b *bucket) newTruncationError(name string) error {
	return fmt.Errorf("s3://%s/%s%s ends before the requested range: %w", b.name, b.prefix, name, io.ErrUnexpectedEOF)
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	checksum := md5.Sum(data) // A bucket with Object Lock requires one, and this one needs no trailer.
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &b.name, Key: new(b.prefix + name), Body: bytes.NewReader(data), ContentMD5: new(base64.StdEncoding.EncodeToString(checksum[:])),
	})
	return b.wrapError(name, err)
}

func (b *bucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	output, err := b.client.GetObject(ctx, &s3.GetObjectInput{
		Bucket: &b.name, Key: new(b.prefix + name), Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
	})
	if err != nil {
		return nil, b.wrapError(name, err)
	}
	defer output.Body.Close()
	var first, last int64
	if _, err := fmt.Sscanf(aws.ToString(output.ContentRange), "bytes %d-%d/", &first, &last); err != nil || first != offset {
		return nil, b.wrapError(name, fmt.Errorf("the response has Content-Range %q, expected one from offset %d", aws.ToString(output.ContentRange), offset))
	}
	if last < offset+length-1 {
		return nil, b.newTruncationError(name)
	}
	data, err := readExactly(output.Body, length)
	if err != nil {
		return nil, b.wrapError(name, err)
	}
	return data, nil
}

func (b *bucket) List(ctx context.Context, prefix string, visit func(name string, size int64) error) error {
	pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: new(b.prefix + prefix)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return b.wrapError(prefix, err)
		}
		for _, object := range page.Contents {
			if err := visit(strings.TrimPrefix(aws.ToString(object.Key), b.prefix), aws.ToInt64(object.Size)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: new(b.prefix + name)})
	if err = b.wrapError(name, err); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
