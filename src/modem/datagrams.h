#pragma once

#include <optional>

#include "core/port/mesh_keys.h"
#include "core/port/radio.h"
#include "modem/own_frames.h"

namespace emberline {

struct AgedFrame {
    Duration age;  // since its start, in real time
    ByteView frame;
    bool is_copy = false;           // of one that went to a group: see DirectCopies
    bool finds_group_held = false;  // its sender does
    bool is_vouched_for = false;    // when read: a holder of the key wrote all this
};

// One node's frames over UDP. A frame that seemed early would push mesh time on, so its age is believed only
// if a holder of the mesh's key has stated it. docs/maintainers/radio-port.md has the layout.
class Datagrams {
public:
    static constexpr std::size_t tag_bytes = 8;
    static constexpr std::size_t head_bytes = tag_bytes + 4;
    static constexpr std::size_t bytes_max = head_bytes + frame_bytes_max;

    explicit Datagrams(int slowdown) : slowdown_(slowdown) {}

    [[nodiscard]] Bytes write(const MeshKeys& keys, const AgedFrame& aged);
    // Nothing if it is no frame, or is this node's own echo. The frame lies in `datagram`.
    [[nodiscard]] std::optional<AgedFrame> read(const MeshKeys& keys, ByteView datagram);

private:
    [[nodiscard]] Bytes tag_of(const MeshKey& key, ByteView rest);

    int slowdown_;
    OwnFrames own_frames_;                 // its echo is no sign that a group carries datagrams
    std::map<MeshKey, MeshKey> tag_keys_;  // by the key that each derives from
};

}  // namespace emberline
