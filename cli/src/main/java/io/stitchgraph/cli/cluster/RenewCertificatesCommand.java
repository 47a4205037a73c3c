package io.stitchgraph.cli.cluster;

import io.stitchgraph.server.ServerConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code cluster renew-certificates} command. */
@Command(
        name = "renew-certificates",
        description = "Issue a new key and certificate to each server of a directory from 'cluster init'."
                + " It contacts no host.")
final class RenewCertificatesCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The cluster's directory.")
    Path path;

    @Option(
            names = "--service-name",
            paramLabel = "NAME",
            split = ",",
            description = InitCommand.SERVICE_NAME_HELP + " Default: the names that were given last.")
    List<String> serviceNames = new ArrayList<>();

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        List<ServerConfig> configs = new Deployment(new ClusterDirectory(path))
                .renewCertificates(
                        serviceNames.stream().map(Host::parseServiceName).toList());
        PrintWriter output = spec.commandLine().getOut();
        output.println("Copy server.pem and server.key from each directory to its host. No restart is needed.");
        for (ServerConfig config : configs) {
            output.printf(
                    "  %s -> %s%n",
                    path.resolve("server-" + config.server().id()),
                    config.server().machine());
        }
        return 0;
    }
}
