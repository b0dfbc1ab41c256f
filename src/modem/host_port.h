#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace emberline {

struct HostPort {
    std::string host;  // a name or an address, without brackets
    std::uint16_t port = 0;
};

// Reads HOST:PORT, or HOST alone if there is a `usual_port`.
[[nodiscard]] std::optional<HostPort> parse_host_port(std::string_view text,
                                                      std::optional<std::uint16_t> usual_port = std::nullopt);
[[nodiscard]] std::string to_string(const HostPort& place);

}  // namespace emberline
