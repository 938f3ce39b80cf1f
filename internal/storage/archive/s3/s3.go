// Package s3 keeps an archive in a bucket of Amazon S3, or of a server like it.
//
// It relies on what S3 documents: an object can be read and listed as soon as it is written, and a listing is in
// order. Amazon's directory buckets do not list in order, and are refused. The library pages through listings,
// uploads in parts, and backs off when the server fails or says to slow down.
package s3

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/storage/archive"
)

const (
	// An object goes up in parts of partBytes, so many at once. S3 takes 10,000 parts of 5 MiB or more.
	partBytes, partsAtOnce = 8 << 20, 4
	// tries is how often the library makes a request. An archive's writer has a patience of its own.
	tries = 3
	// stalledAfter is how long a connection may move no byte.
	stalledAfter = 20 * time.Second
)

var hasScheme = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]+:/`)

// OrFolder returns the store at a location: s3://BUCKET/PREFIX, or a folder.
func OrFolder(location string) (archive.Store, error) {
	switch {
	case strings.HasPrefix(strings.ToLower(location), "s3://"):
		return Open(location, os.Getenv)
	case location == "" || hasScheme.MatchString(location):
		return nil, errors.New("an archive is a folder or s3://BUCKET/PREFIX; a server's URL goes in AWS_ENDPOINT_URL")
	default:
		folder, err := filepath.Abs(location)
		return archive.Folder(folder), err
	}
}

// bucket is an archive.Store.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

// Open returns the store at s3://BUCKET/PREFIX. The server and the keys come from the usual variables,
// or the keys from a profile. To get those, the library may run the profile's credential_process, or call its SSO portal.
// Requests go through the proxy of the usual variables, if there is one.
func Open(location string, getenv func(string) string) (archive.Store, error) {
	name, prefix, _ := strings.Cut(location[len("s3://"):], "/")
	if err := s3utils.CheckValidBucketName(name); err != nil || strings.Contains(name, ":") ||
		strings.Contains(prefix, "?") {
		return nil, errors.New("a bucket is given as s3://BUCKET/PREFIX alone; its server goes in AWS_ENDPOINT_URL")
	}
	endpoint, err := url.Parse(cmp.Or(getenv("AWS_ENDPOINT_URL_S3"), getenv("AWS_ENDPOINT_URL")))
	if err != nil || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" ||
		(endpoint.Scheme != "https" && endpoint.Scheme != "http") {
		return nil, errors.New("set AWS_ENDPOINT_URL to the bucket's server, such as https://s3.eu-west-1.amazonaws.com")
	}
	keys := credentials.NewStaticV4(getenv("AWS_ACCESS_KEY_ID"), getenv("AWS_SECRET_ACCESS_KEY"),
		getenv("AWS_SESSION_TOKEN"))
	file, profile := getenv("AWS_SHARED_CREDENTIALS_FILE"), getenv("AWS_PROFILE")
	if (file != "" || profile != "") && getenv("AWS_ACCESS_KEY_ID") == "" {
		keys = credentials.NewFileAWSCredentials(file, cmp.Or(profile, "default")) // No file means ~/.aws/credentials.
		if err := checkProfile(keys, cmp.Or(profile, "default"), profileFiles(getenv)); err != nil {
			return nil, err
		}
	} else if getenv("AWS_ACCESS_KEY_ID") == "" || getenv("AWS_SECRET_ACCESS_KEY") == "" {
		return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, AWS_PROFILE or AWS_SHARED_CREDENTIALS_FILE")
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.DialContext, transport.IdleConnTimeout = dialWatched, stalledAfter/2
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: secure, Transport: framed{transport}, MaxRetries: tries,
		Region: cmp.Or(getenv("AWS_REGION"), getenv("AWS_DEFAULT_REGION")),
	})
	return &bucket{client, name, strings.Trim(path.Clean("/"+prefix), "/")}, err
}

// framed refuses an answer that only the end of its connection ends, since a part of that would pass for the whole.
type framed struct{ http.RoundTripper }

func (f framed) RoundTrip(request *http.Request) (*http.Response, error) {
	r, err := f.RoundTripper.RoundTrip(request)
	if err == nil && request.Method == http.MethodGet && request.URL.RawQuery == "" && r.StatusCode == http.StatusOK &&
		r.ProtoMajor == 1 && r.ContentLength < 0 && len(r.TransferEncoding) == 0 && !r.Uncompressed {
		return nil, errors.Join(errors.New("the server sends objects with neither a length nor chunks"), r.Body.Close())
	}
	return r, err
}

// watchedConn fails once it has stalled. A limit on a whole request would shut out a slow store.
type watchedConn struct{ net.Conn }

func dialWatched(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: stalledAfter}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return watchedConn{conn}, nil
}

func (c watchedConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stalledAfter)) // It fails only if the read does.
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stalledAfter)) // It fails only if the write does.
	return c.Conn.Write(p)
}

func (b *bucket) String() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

// explain takes an object for missing only on the word of S3. A missing bucket and a gateway without a route
// have the same status, and the library makes up a code for an answer that has none.
func (b *bucket) explain(name string, err error) error {
	if err == nil {
		return nil
	}
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == minio.NoSuchKey && answer.XMLName.Local != "":
		err = fs.ErrNotExist
	case answer.Code == minio.NoSuchKey:
		err = errors.New("the answer is a 404 that is not from S3; check any gateway before the bucket")
	case errors.Is(err, fs.ErrNotExist): // That is a local file, such as the one with the keys.
		err = errors.New(err.Error())
	}
	return fmt.Errorf("%s/%s: %w", b, name, err)
}

func (b *bucket) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	// With the MD5, the server refuses what was spoiled on its way. A bucket with Object Lock insists on it.
	_, err := b.client.PutObject(ctx, b.name, b.key(name), content, size, minio.PutObjectOptions{
		PartSize: partBytes, NumThreads: partsAtOnce, ConcurrentStreamParts: true, SendContentMd5: true,
		DisableContentSha256: true,
	})
	return b.explain(name, err)
}

func (b *bucket) Create(ctx context.Context, name string, content []byte) error {
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	for try := 1; ; try++ {
		_, err := b.client.PutObject(ctx, b.name, b.key(name), bytes.NewReader(content), int64(len(content)), options)
		status := minio.ToErrorResponse(err).StatusCode
		if status == http.StatusPreconditionFailed {
			return nil
		}
		// A conflict says that another write of the object was under way. The library does not ask again.
		if status != http.StatusConflict || try == tries || wake.After(ctx, minio.DefaultRetryUnit) != nil {
			return b.explain(name, err)
		}
	}
}

func (b *bucket) Get(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	content, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{})
	return content, info.Size, b.explain(name, err)
}

func (b *bucket) Stamp(ctx context.Context, name string) (string, error) {
	content, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{})
	if err != nil {
		return "", b.explain(name, err)
	}
	return info.LastModified.UTC().String(), content.Close()
}

func (b *bucket) Host() (string, error) { return b.client.EndpointURL().Host, nil }

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.explain(name, b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{}))
}

func (b *bucket) List(ctx context.Context, folder string) iter.Seq2[string, error] {
	prefix := strings.TrimPrefix(b.key(folder)+"/", "/")
	return func(yield func(string, error) bool) {
		last := map[bool]string{} // A page has its objects first, and then its folders.
		for entry := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
			name, isFolder := strings.CutSuffix(strings.TrimPrefix(entry.Key, prefix), "/")
			if entry.Err == nil && name == "" { // That is the marker of the folder itself.
				continue
			}
			if entry.Err == nil && isNumbered(name) {
				if name < last[isFolder] {
					entry.Err = &archive.RefusedError{
						Cause: errors.New("this bucket does not list in order, so it cannot hold an archive"),
					}
				}
				last[isFolder] = name
			}
			if !yield(name, b.explain(folder, entry.Err)) || entry.Err != nil {
				return
			}
		}
		if err := ctx.Err(); err != nil { // The library ends such a listing as if it were whole.
			yield("", err)
		}
	}
}

var _ archive.Bucket = (*bucket)(nil)

// HasObjects goes by listings, since SeaweedFS answers a request for a folder as it does one for an empty object.
func (b *bucket) HasObjects(ctx context.Context, name string) (bool, error) {
	key := b.key(name)
	for prefixes := []string{key}; len(prefixes) > 0; prefixes = prefixes[1:] {
		for entry := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefixes[0]}) {
			switch {
			case entry.Err != nil:
				return false, b.explain(name, entry.Err)
			case entry.Key != key && !strings.HasPrefix(entry.Key, key+"/"):
			case !strings.HasSuffix(entry.Key, "/"):
				return true, nil
			case entry.Key != prefixes[0]:
				prefixes = append(prefixes, entry.Key)
			}
		}
	}
	return false, ctx.Err()
}

// isNumbered tells the names whose order matters. Servers differ in where they put a folder among names that it begins.
func isNumbered(name string) bool { return strings.HasPrefix(name, "0") }
