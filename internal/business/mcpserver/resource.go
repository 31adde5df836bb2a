package mcpserver

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"os"
	"unicode/utf8"

	"github.com/cuvane/cuvane/api"
)

const (
	maxBodySize = 1 << 20
	// maxEncodedBodySize bounds a text as JSON. A result has it twice, once escaped again, and the reference MCP client
	// disconnects at a message of 10 MiB.
	maxEncodedBodySize = 3 << 20
	// maxInlineSize is what a result holds if there is an output directory. It is some 16,000 tokens.
	maxInlineSize = 64 << 10
	maxFileSize   = 256 << 20
)

// fileExtensions has no type that a desktop would execute or that a browser would run scripts in.
var fileExtensions = map[string]string{
	"application/json": ".json", "application/pdf": ".pdf", "text/csv": ".csv", "text/plain": ".txt",
	"image/png": ".png", "image/jpeg": ".jpg", "image/webp": ".webp", "audio/mpeg": ".mp3", "audio/wav": ".wav", "video/mp4": ".mp4",
}

// paymentSummary omits the signed bytes, which the seller already has.
type paymentSummary struct {
	RequestID string     `json:"request_id"`
	Status    api.Status `json:"status"`
	Intent    api.Intent `json:"intent"`
}

type fetchOutput struct {
	// Payment is nil if the seller asked for none.
	Payment     *paymentSummary `json:"payment,omitempty"`
	HTTPStatus  int             `json:"http_status"`
	ContentType string          `json:"content_type,omitempty"`
	IsTruncated bool            `json:"truncated,omitempty"`
	Body        string          `json:"body,omitempty"`
	// BinaryBody replaces a body that is not UTF-8, or that exceeds maxEncodedBodySize.
	BinaryBody []byte `json:"body_base64,omitempty"`
	// File is the path of the file that replaces a large or binary body, and FileSize is its size.
	File     string `json:"file,omitempty"`
	FileSize int64  `json:"file_size,omitempty"`
	// FileError says why there is no file, or why it is truncated.
	FileError string `json:"file_error,omitempty"`
}

// readResource stores a large or binary body in outputDirectory, unless that is empty.
func readResource(response *http.Response, outputDirectory string) (fetchOutput, error) {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxBodySize+1))
	if err != nil {
		return fetchOutput{}, fmt.Errorf("read the seller's response: %w", err)
	}
	output := fetchOutput{HTTPStatus: response.StatusCode, ContentType: response.Header.Get("Content-Type")}
	if outputDirectory != "" && (len(body) > maxInlineSize || !utf8.Valid(body)) {
		if err = output.storeBody(io.MultiReader(bytes.NewReader(body), response.Body), outputDirectory); err == nil {
			return output, nil
		}
		output.FileError = err.Error() // The seller may not deliver again, so an error would lose what has arrived.
	}
	output.setBody(body)
	return output, nil
}

func (o *fetchOutput) setBody(body []byte) {
	if o.IsTruncated = len(body) > maxBodySize; o.IsTruncated {
		size := maxBodySize
		for size > maxBodySize-utf8.UTFMax && !utf8.RuneStart(body[size]) {
			size--
		}
		body = body[:size]
	}
	if encoded, _ := json.Marshal(string(body)); utf8.Valid(body) && len(encoded) <= maxEncodedBodySize {
		o.Body = string(body)
	} else {
		o.BinaryBody = body
	}
}

// storeBody creates a new file, whose name neither the model nor the seller chooses. It keeps the part of body that arrives.
func (o *fetchOutput) storeBody(body io.Reader, directory string) error {
	mediaType, _, _ := mime.ParseMediaType(o.ContentType)
	file, err := os.CreateTemp(directory, "response-*"+fileExtensions[mediaType])
	if err != nil {
		return err
	}
	size, copyError := io.Copy(file, io.LimitReader(body, maxFileSize))
	if err := file.Close(); err != nil || copyError != nil && size <= maxBodySize {
		return errors.Join(copyError, err, os.Remove(file.Name()))
	}
	if o.File, o.FileSize = file.Name(), size; copyError != nil {
		o.IsTruncated, o.FileError = true, copyError.Error()
	} else if size == maxFileSize {
		_, err := io.ReadFull(body, make([]byte, 1))
		o.IsTruncated = !errors.Is(err, io.EOF)
	}
	return nil
}
