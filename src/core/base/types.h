// The words that every layer shares. docs/maintainers/architecture.md has the glossary.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace emberline {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;

enum class NodeId : std::uint16_t {};  // 1 to 65535
inline constexpr NodeId no_node{0};
enum class BootId : std::uint64_t {};  // one run of one node, drawn at random
// Tells nearly any two boots of one node apart. Its top bit is NodeConfig::may_be_copy.
enum class BootTag : std::uint16_t {};
constexpr BootTag tag_of(BootId boot, bool is_in_doubt = false) {
    return static_cast<BootTag>(static_cast<std::uint64_t>(boot) % 0x7fff + 1 + (is_in_doubt ? 0x8000 : 0));
}
constexpr bool may_be_copy(BootTag tag) {
    return static_cast<std::uint16_t>(tag) >= 0x8000;
}
enum class MeshId : std::uint64_t {};
using MeshKey = std::array<std::uint8_t, 16>;
enum class Role : std::uint8_t { relay, console };

// A node's own clock. It starts anywhere at each boot, and drifts.
using Duration = std::chrono::microseconds;
struct NodeClock {};
using Instant = std::chrono::time_point<NodeClock, Duration>;

// A Lamport time. It also follows mesh time, one unit a tick, but only speed depends on that.
using Stamp = std::int64_t;
inline constexpr Duration stamp_tick{8850};

using LogIndex = std::uint64_t;  // the first entry is 1
using LogHash = std::uint64_t;   // covers an entry and all before it
using ViewNumber = std::uint32_t;
using SourceIndex = std::uint8_t;  // a source's place in its views; it keeps it for life
using VoterIndex = std::uint8_t;   // a voter's place in one view
using SourceSet = std::uint64_t;   // a bit for each source index

inline constexpr std::size_t units_max = 65535;
inline constexpr std::size_t consoles_max = 64;
inline constexpr std::size_t voters_max = 9;
// With a fifth of the units dead on arrival, so many lack a quorum once in a thousand meshes.
inline constexpr std::size_t founders_max = 31;
inline constexpr std::size_t signature_bytes = 64;
inline constexpr std::size_t command_bytes_max = 1024;   // its payload
inline constexpr std::size_t unmarked_bytes_max = 1126;  // with its fields and its signature
// The rest is for the marks that say which commands it has passed, or been passed by.
inline constexpr std::size_t message_bytes_max = 1576;

}  // namespace emberline
