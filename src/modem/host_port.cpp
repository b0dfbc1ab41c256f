#include "modem/host_port.h"

#include <fmt/format.h>

#include <boost/url.hpp>

#include "table/text.h"

namespace emberline {

std::optional<HostPort> parse_host_port(std::string_view text, std::optional<std::uint16_t> usual_port) {
    const auto parsed = boost::urls::parse_authority(text);
    if (!parsed || parsed->encoded_host().empty() || parsed->has_userinfo()) {
        return std::nullopt;
    }
    const auto port = parsed->has_port() ? parse_number<std::uint16_t>(parsed->port()) : usual_port;
    return port ? std::optional{HostPort{parsed->host_address(), *port}} : std::nullopt;
}

std::string to_string(const HostPort& place) {
    const bool is_ipv6 = place.host.find(':') != std::string::npos;
    return is_ipv6 ? fmt::format("[{}]:{}", place.host, place.port)
                   : fmt::format("{}:{}", place.host, place.port);
}

}  // namespace emberline
