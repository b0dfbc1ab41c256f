// A real radio, as the port on the machine's own clock sees it. All its times are real ones.
#pragma once

#include <functional>
#include <string>

#include "core/base/types.h"
#include "core/port/mesh_keys.h"
#include "modem/wall_clock.h"

namespace emberline {

// How often a modem that is gone is looked for.
inline constexpr std::chrono::seconds reopen_period{1};

struct ModemLimits {
    WallDuration full_frame{};  // the longest frame's time on the air, with its key-up
    WallDuration notice{};      // how long before its start a frame may have to be handed over
    WallDuration patience{};    // a frame that is handed over later than this does more harm than good
};

class Modem {
public:
    using FrameHandler = std::function<void(WallTime started, ByteView frame)>;

    virtual ~Modem() = default;

    // Comes before start(). Only a modem that adds something to a frame needs them.
    virtual void use_keys(const std::function<MeshKeys()>& /*keys*/) {}
    // Likewise. It counts the frames that were this mesh's, for a modem that may be on the wrong channel.
    virtual void use_count(const std::function<std::uint64_t()>& /*frames_opened*/) {}
    // Opens the modem, and does so again whenever it is lost.
    virtual void start(FrameHandler on_frame) = 0;
    // Why it is not open; empty while it is.
    [[nodiscard]] virtual std::string fault() const = 0;
    [[nodiscard]] virtual ModemLimits limits() const = 0;
    // When send() is to be called for a frame that starts on the air at `start`.
    [[nodiscard]] virtual WallTime handover(WallTime start, ByteView frame) const = 0;
    // False if the modem did not take it.
    virtual bool send(WallTime start, ByteView frame) = 0;
};

}  // namespace emberline
