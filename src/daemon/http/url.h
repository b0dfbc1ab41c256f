#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace emberline {

struct HostPort {
    std::string host;  // a name or an address, without brackets
    std::uint16_t port = 0;
};

// Reads http://HOST[:PORT]; the scheme may be left out. Throws InputError.
[[nodiscard]] HostPort parse_url(std::string_view url);
[[nodiscard]] std::string to_string(const HostPort& place);
[[nodiscard]] std::string url_encoded(std::string_view text);

}  // namespace emberline
