#pragma once

#include "modem/host_port.h"

namespace emberline {

// Reads http://HOST[:PORT]; the scheme may be left out. Throws InputError.
[[nodiscard]] HostPort parse_url(std::string_view url);
[[nodiscard]] bool is_https(std::string_view url);
[[nodiscard]] std::string url_encoded(std::string_view text);

}  // namespace emberline
