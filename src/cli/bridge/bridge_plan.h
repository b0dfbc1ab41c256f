#pragma once

#include "cli/bridge/cursor_file.h"
#include "cli/bridge/mqtt_client.h"
#include "daemon/client/api_client.h"
#include "modem/wall_clock.h"

namespace emberline {

struct Topics {
    std::string root;  // the node's own topics are below it
    std::string mesh;

    [[nodiscard]] std::string operator[](std::string_view name) const {
        return root + '/' + std::string{name};
    }
    [[nodiscard]] std::string client_id(std::string_view ending) const {
        return (*this)[mesh] + std::string{ending};
    }
};

struct BridgePlan {
    NodeAddress node;
    Broker broker;
    Topics topics;
    OwnCursor cursor;
    LogIndex first_index = 1;  // the broker's cursor takes it no further back
    LogIndex nodes_first_index = 1;
    bool takes_commands = false;
    int slowdown = 1;
    std::optional<WallTime> broker_missed;  // when this bridge last failed to reach it
};

}  // namespace emberline
