package io.stitchgraph.server;

import io.stitchgraph.http.admission.AccessState;
import io.stitchgraph.server.network.PeerAdmission;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acts on what the peers' handshakes show about this server. Runs on the event loop.
 *
 * @param failureHandler ends the process
 */
record AdmissionHandler(Path configFile, DataDirectory data, AccessState access, Consumer<Throwable> failureHandler)
        implements PeerAdmission.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(AdmissionHandler.class);

    @Override
    public boolean areSettingsConfirmed() {
        return data.areSettingsConfirmed();
    }

    @Override
    public void confirmSettings() {
        try {
            data.confirmSettings();
        } catch (RuntimeException failure) {
            failureHandler.accept(failure);
            throw failure;
        }
    }

    /** Only the side without a bound data directory stops, so that a wrong server cannot stop a right one. */
    @Override
    public String handleSettingsMismatch(String difference, boolean isConfirmedByPeer) {
        if (isConfirmedByPeer && !data.areSettingsConfirmed()) {
            failureHandler.accept(new IOException(
                    "the settings in %s differ from the cluster's: %s; copy 'settings' from that server's config.json"
                            .formatted(configFile, difference)));
        }
        return ("the settings in %s differ from the peer's: %s; make 'settings' equal on all servers, and empty the"
                        + " data directory of the server that was wrong")
                .formatted(configFile, difference);
    }

    /** The process stays, so that clients get the reason and a supervisor does not restart it in a loop. */
    @Override
    public void handleRemoval(String reason) {
        access.setRemovalReason(reason);
        LOGGER.error("{}", reason);
    }
}
