#pragma once

#include "core/service/console/command.h"
#include "daemon/api/dating.h"
#include "daemon/client/api_client.h"

namespace emberline {

// What is known of a message's way here.
struct Provenance {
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

struct Submit {
    ApiRequest request;
    Given given;
    bool has_own_time = false;  // its sender has said how long after its reading it gave it
    bool is_token = false;
};

// The broker is a giver, which counts commands as they come.
struct BrokerOrder {
    // The option `giver`. A command that may have been held up on its way to the broker gets none.
    [[nodiscard]] std::string option_for(const Submit& submit);

    std::uint32_t name = 0;
    std::optional<WallTime> came_after;  // whatever comes next reached the broker after that
    // The broker was away then. Its senders hold their messages meanwhile, and come back in any order.
    std::optional<WallTime> missed;
    RisingCount count;
};

// What an MQTT message asks for. Throws InputError.
[[nodiscard]] Submit read_message(const std::string& message, const Provenance& provenance);

// Submits the command in an MQTT message. Throws CommandFailure if the node did not answer.
[[nodiscard]] Answer submit_message(const NodeAddress& node, const std::string& message,
                                    const Provenance& provenance, BrokerOrder& order);

}  // namespace emberline
