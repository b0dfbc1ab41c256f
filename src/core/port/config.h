#pragma once

#include "core/base/dictionary.h"
#include "core/base/types.h"
#include "core/port/caps.h"
#include "core/port/credentials.h"
#include "core/port/directory.h"
#include "core/port/former_roster.h"
#include "core/port/installation_nonce.h"
#include "core/port/mesh_keys.h"
#include "core/port/radio.h"

namespace emberline {

// A voter of view 0. Installation writes `boot` into that founder's data folder, once.
struct Founder {
    NodeId node{};
    BootId boot{};
    bool operator==(const Founder&) const = default;
};

// The entries that a successor mesh's log begins with, and their hash in the successor's chain.
struct Inheritance {
    LogIndex entries = 0;  // 0 in a mesh that succeeds none
    LogHash hash = 0;
    bool operator==(const Inheritance&) const = default;
};

// Unicasts cost about as many frames in any mesh. Shared among fewer nodes than this, they cannot keep the
// cost promise, so it is not worth making commands wait and noticing failures later.
inline constexpr std::size_t thrifty_nodes_min = 130;

// All that provisioning, and its radio, tell a node.
struct NodeConfig {
    NodeId id{};
    Role role = Role::relay;
    Incarnation incarnation;  // its enrolment's; all zeros if it has none
    MeshId mesh{};
    MeshKey key{};
    Dictionary dictionary;
    Credentials credentials;
    std::vector<Founder> founders;
    Inheritance inheritance;
    std::vector<LogIndex> inherited_forged;  // those that were forged in the old mesh, rising
    RadioTiming radio;
    int provisioned_slowdown = 1;  // the bundle's, where `radio` has a simulated medium's
    std::size_t nodes_at_founding = 0;
    std::size_t nodes_added = 0;  // since; a running node counts them from its log
    Caps caps;
    Directory directory;
    std::vector<NodeId> roster;  // at a console: all that were provisioned when it was, rising; else empty
    FormerRoster former_roster;
    OrdersAtIssue orders;

    [[nodiscard]] std::size_t mesh_size() const { return nodes_at_founding + nodes_added; }
    InstallationNonce installation{};  // in no bundle: the host draws and keeps it
    bool may_be_copy = false;          // another unit may have that nonce too
};

}  // namespace emberline
