#pragma once

#include <string>
#include <vector>

namespace emberline {

// As `emberline node` takes them. Each address is HOST:PORT.
struct LinkOptions {
    std::vector<std::string> peers;
    std::string listen;

    [[nodiscard]] bool has_any() const { return !peers.empty() || !listen.empty(); }
};

}  // namespace emberline
