#pragma once

#include "core/base/types.h"

namespace emberline {

// A voter of view 0. Installation writes `boot` into that founder's data folder, once.
struct Founder {
    NodeId node{};
    BootId boot{};
    bool operator==(const Founder&) const = default;
};

// All that provisioning tells a node.
struct NodeConfig {
    NodeId id{};
    Role role = Role::relay;
    MeshId mesh{};
    MeshKey key{};
    std::vector<Founder> founders;
};

}  // namespace emberline
