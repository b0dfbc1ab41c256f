#pragma once

#include "core/service/console/command.h"
#include "daemon/client/api_client.h"
#include "modem/wall_clock.h"

namespace emberline {

// What is known of a message's way here.
struct Provenance {
    bool is_backlog = false;  // it may have waited for the bridge
    bool is_suspect = false;  // it may have been refused before, or meant for another mesh
    bool is_retained = false;
    std::optional<WallTime> came_after;  // to the broker
    bool may_await_index = true;         // that its condition names
};

struct Answer {
    std::string line;  // the node's own, or a refusal in its form
    std::optional<Ticket> ticket;
    bool is_nodes_refusal = false;  // of which it keeps no record, so it might take the same message later
};

// The submit that an MQTT message asks for. Throws InputError.
[[nodiscard]] ApiRequest read_message(const std::string& message, const Provenance& provenance);

// Submits the command in an MQTT message. Throws CommandFailure if the node did not answer.
[[nodiscard]] Answer submit_message(const NodeAddress& node, const std::string& message,
                                    const Provenance& provenance);

}  // namespace emberline
