#pragma once

#include "daemon/client/api_client.h"

namespace emberline {

// Submits the command in an MQTT message, and gives the answer to publish: the node's own, or a refusal in
// its form. Throws CommandFailure if the node did not answer.
[[nodiscard]] std::string submit_message(const NodeAddress& node, const std::string& message,
                                         std::chrono::milliseconds waited);

}  // namespace emberline
