// What passes between a gateway and the host that keeps its streams.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/base/history.h"
#include "core/port/mesh_keys.h"

namespace emberline::ip {

// An open, authenticated session with a peer. The host names each, and uses no name twice in a boot.
enum class StreamId : std::uint64_t {};
inline constexpr std::size_t streams_max = 128;

struct Session {
    NodeId peer{};
    KeyNumber key_number = 0;
    MeshKey key{};  // the peer has proven that it has this
    bool has_dialled = false;
    HistoryName history = 0;  // of both
};

enum class Ending : std::uint8_t { silent, malformed, key_changed, too_many };
inline constexpr std::array<std::string_view, 4> ending_words{
    "the peer has stopped answering", "the peer sent a malformed packet",
    "the mesh's key or history has changed", "this node has too many links"};

struct StreamEffects {
    std::vector<std::pair<StreamId, Bytes>> packets;  // to send, whole and in order
    std::vector<std::pair<StreamId, Ending>> ended;   // the node has forgotten these
};

struct LinkStatus {
    std::optional<StreamId> stream;  // nothing while it is down
    NodeId peer{};                   // likewise none
    std::optional<Duration> round_trip;
    // The host adds these, and the links that are down.
    std::string address;
    bool dials = false;
    std::string fault;
};

}  // namespace emberline::ip
