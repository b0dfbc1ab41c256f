// Several short commands of one console in one message. Each becomes an entry of its own, with the message's
// stamp, so nothing past the log's tip knows of packs. docs/maintainers/disk.md has the layout.
#pragma once

#include "core/entry/entry.h"
#include "core/replica/order_host.h"

namespace emberline {

// A pack could fill a fragment, but the channel's capacity falls over a frame's last bytes.
inline constexpr std::size_t pack_bytes_max = 220;

inline constexpr std::size_t pack_commands_max = 256;  // more than the shortest commands come to

// One command stays as it is.
[[nodiscard]] Draft pack_commands(std::span<const Draft> commands);
[[nodiscard]] Draft seal_message(std::span<const Entry> commands);
// Any message that is no sound pack is one command.
[[nodiscard]] std::vector<Draft> commands_in(const Message& message);

}  // namespace emberline
