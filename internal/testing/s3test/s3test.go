// Package s3test starts SeaweedFS, an S3-compatible server, for the tests that have the build tag s3.
package s3test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/cuvane/cuvane/internal/dev/devcluster/ports"
)

const (
	accessKey, secretKey = "test-access-key", "test-secret-key"
	bucketName           = "history"
	startTimeout         = 3 * time.Minute
)

// SetCredentials gives this process and its children the server's credentials, and no other AWS setting.
func SetCredentials(t *testing.T) {
	t.Helper()
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
}

// A Server has one bucket, and ends with its test.
type Server struct {
	Process  *os.Process
	endpoint string
}

// FormatURL returns the s3:// URL of a prefix in the server's bucket.
func (s *Server) FormatURL(prefix string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=%s", bucketName, prefix, s.endpoint)
}

// StartServer runs the program weed on loopback ports. It calls SetCredentials.
func StartServer(t *testing.T) *Server {
	t.Helper()
	SetCredentials(t)
	var reservations ports.Reservations
	t.Cleanup(reservations.Release)
	server, directory := new(Server), t.TempDir()
	arguments := []string{
		"-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0", "-s3", "-s3.port.iceberg=0",
		"-filer.localSocket=filer.socket", "-s3.localSocket=s3.socket",
	}
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} {
			address, err := reservations.ReserveFreeAddress()
			if err != nil {
				t.Fatal(err)
			}
			_, port, _ := net.SplitHostPort(address)
			arguments, server.endpoint = append(arguments, fmt.Sprintf("-%s.%s=%s", service, flag, port)), "http://"+address
		}
	}
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	command := exec.CommandContext(t.Context(), "weed", arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, output, output
	if err := command.Start(); err != nil {
		t.Fatalf("start SeaweedFS, which .ci/s3 installs: %v", err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	server.Process = command.Process
	if err := server.createBucket(t); err != nil {
		printed, _ := os.ReadFile(output.Name())
		t.Fatalf("create the bucket: %v\n%s", err, printed)
	}
	return server
}

func (s *Server) createBucket(t *testing.T) error {
	client := s3.New(s3.Options{
		BaseEndpoint: &s.endpoint, UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
	})
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		if _, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucketName)}); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
