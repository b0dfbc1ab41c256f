#include "modem/host_port.h"

#include <fmt/format.h>

#include <boost/url.hpp>

#include "table/text.h"

namespace emberline {

std::optional<HostPort> parse_host_port(std::string_view text, std::optional<std::uint16_t> usual_port) {
    // Boost.URL 1.81 drops the rest of a name that begins like an IPv4 address. Behind a letter, none does.
    const std::string_view guard = text.starts_with('[') ? "" : "x";
    const std::string guarded = fmt::format("{}{}", guard, text);
    const auto parsed = boost::urls::parse_authority(guarded);
    if (!parsed || parsed->size() != guarded.size() || parsed->encoded_host().size() == guard.size() ||
        parsed->has_userinfo()) {
        return std::nullopt;
    }
    const auto port = parsed->has_port() ? parse_number<std::uint16_t>(parsed->port()) : usual_port;
    return port ? std::optional{HostPort{parsed->host_address().substr(guard.size()), *port}} : std::nullopt;
}

std::string to_string(const HostPort& place) {
    const bool is_ipv6 = place.host.find(':') != std::string::npos;
    return is_ipv6 ? fmt::format("[{}]:{}", place.host, place.port)
                   : fmt::format("{}:{}", place.host, place.port);
}

}  // namespace emberline
