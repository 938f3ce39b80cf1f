// Package s3test runs SeaweedFS, a server that speaks S3, on loopback.
package s3test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process"
)

// Bucket is the URL of a Server's one bucket.
const Bucket = "s3://" + bucket

const bucket, region, key, secret = "history", "us-east-1", "tester", "only-for-tests"

// Server runs until its test ends.
type Server struct {
	t       testing.TB
	address string
	config  process.Config
	process *process.Process
}

// Start returns once the bucket takes objects. It skips the test if SeaweedFS is not installed.
func Start(t testing.TB) *Server {
	t.Helper()
	weed, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("needs weed, from SeaweedFS, which .ci/run installs")
	}
	parts := []string{"s3", "master", "volume", "filer"}
	addresses, release, err := loopback.Reserve(2*len(parts), 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	dir := t.TempDir()
	users := filepath.Join(dir, "users.json")
	const identities = `{"identities": [{"name": "tester", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`
	if err := os.WriteFile(users, fmt.Appendf(nil, identities, key, secret), 0o600); err != nil {
		t.Fatal(err)
	}
	argv := []string{
		weed, "-logtostderr", "server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=" + users, "-s3.port.iceberg=0",
		"-s3.localSocket=" + filepath.Join(dir, "s"), "-filer.localSocket=" + filepath.Join(dir, "f"),
	}
	for i, address := range addresses {
		_, port, _ := net.SplitHostPort(address) // Reserve has made it.
		argv = append(argv, fmt.Sprintf("-%s.port%s=%s", parts[i/2], []string{"", ".grpc"}[i%2], port))
	}
	s := &Server{t: t, address: addresses[0]}
	s.config = process.Config{
		Name: "weed", Argv: argv, Env: []string{"HOME=" + dir, "TMPDIR=" + dir}, Log: filepath.Join(dir, "log"),
	}
	s.Restart()
	return s
}

// Restart starts the server again after Kill.
func (s *Server) Restart() {
	s.t.Helper()
	started, err := process.Start(s.config)
	if err != nil {
		s.t.Fatal(err)
	}
	s.process = started
	s.t.Cleanup(started.Kill)
	client, err := minio.New(s.address,
		&minio.Options{Creds: credentials.NewStaticV4(key, secret, ""), Region: region, MaxRetries: 1})
	if err != nil {
		s.t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
	defer cancel()
	for ctx.Err() == nil && started.Exited() == nil {
		_ = client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}) // It may exist.
		_, err = client.PutObject(ctx, bucket, ".ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{})
		if err == nil {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	log, _ := os.ReadFile(s.config.Log) // The test fails either way.
	s.t.Fatalf("the server did not start: %v\n%s", err, log[max(len(log)-2000, 0):])
}

// Kill ends the server at once.
func (s *Server) Kill() { s.process.Kill() }

// Signal signals the server.
func (s *Server) Signal(signal syscall.Signal) { s.process.Signal(signal) }

// Env returns the variables that lead a program to this server, and to no other.
func (s *Server) Env() []string {
	return []string{
		"AWS_ENDPOINT_URL=http://" + s.address, "AWS_ENDPOINT_URL_S3=", "AWS_REGION=" + region,
		"AWS_ACCESS_KEY_ID=" + key, "AWS_SECRET_ACCESS_KEY=" + secret, "AWS_SESSION_TOKEN=", "AWS_EC2_METADATA_DISABLED=true",
	}
}

// Getenv looks a variable up in Env.
func (s *Server) Getenv(name string) string {
	for _, variable := range s.Env() {
		if value, is := strings.CutPrefix(variable, name+"="); is {
			return value
		}
	}
	return ""
}
