package io.stitchgraph.cli.cluster;

import picocli.CommandLine.Command;

/** The {@code cluster} command group. */
@Command(
        name = "cluster",
        description = "Start or stop a local cluster, configure a deployment, or change its servers.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            StartCommand.class,
            StopCommand.class,
            InitCommand.class,
            PrintSecretsCommand.class,
            BootstrapCommand.class,
            FinalizeUpgradeCommand.class,
            AddServerCommand.class,
            RemoveServerCommand.class,
            RenewCertificatesCommand.class,
            EndRestoreCommand.class,
            PromoteCommand.class,
            ForceVerifyCommand.class
        })
public final class ClusterCommand {}
