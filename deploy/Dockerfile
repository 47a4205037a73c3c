# Build in the unpacked release archive: docker build -f deploy/Dockerfile -t stitchgraph .
# The project's tests do not build this image.
FROM eclipse-temurin:25-jre
RUN groupadd --gid 7400 stitchgraph && useradd --system --uid 7400 --gid 7400 stitchgraph \
    && install -d -o stitchgraph /var/lib/stitchgraph
COPY bin /opt/stitchgraph/bin
COPY lib /opt/stitchgraph/lib
# Kubernetes can check runAsNonRoot only for a numeric user.
USER 7400:7400
VOLUME /var/lib/stitchgraph
EXPOSE 7400 7401
# The launcher replaces itself with the JVM, so "docker stop" drains the server within its default 10 s.
ENTRYPOINT ["/opt/stitchgraph/bin/stitchgraph"]
CMD ["--help"]
