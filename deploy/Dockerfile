# docker build -f deploy/Dockerfile --build-arg VERSION=$(git describe --always --dirty) -t tarn .
#
# Tested: hadolint, and its steps by hand. It has never been built as an image. See README.md.
FROM golang:1.26.8 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
ARG VERSION=unknown
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/tarnhq/tarn/internal/node/admin.version=$VERSION" -o /tarn ./cmd/tarn

# One static program, and the authorities that sign S3's certificates.
FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /tarn /tarn
USER 65532:65532
ENTRYPOINT ["/tarn"]
