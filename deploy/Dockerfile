# The context is a directory with a static ledgerline binary:
#   CGO_ENABLED=0 go build -o bin/ ./cmd/ledgerline && docker build -t ledgerline -f deploy/Dockerfile bin
FROM scratch AS empty
WORKDIR /empty

FROM scratch
COPY ledgerline /usr/bin/ledgerline
# A new volume takes the owner of the directory that it covers.
COPY --from=empty --chown=7100:7100 /empty /var/lib/ledgerline
COPY --from=empty --chown=7100:7100 /empty /var/lib/ledgerline-notes
COPY --from=empty --chown=7100:7100 /empty /tmp
ENV PATH=/usr/bin XDG_STATE_HOME=/var/lib/ledgerline-notes
USER 7100:7100
EXPOSE 7100 7101
ENTRYPOINT ["ledgerline"]
