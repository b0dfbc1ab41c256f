#include "modem/endpoint.h"

#include <fmt/core.h>

#include <boost/asio/io_context.hpp>

#include "core/base/require.h"
#include "table/text.h"

namespace emberline {

using boost::asio::ip::udp;

HostPort read_host_port(std::string_view host_and_port) {
    const std::optional<HostPort> place = parse_host_port(host_and_port);
    if (!place) {
        throw InputError(
            fmt::format("{} is not an address such as 127.0.0.1:7500", in_quotes(host_and_port)));
    }
    return *place;
}

udp::endpoint resolve_udp(std::string_view host_and_port) {
    const HostPort place = read_host_port(host_and_port);
    boost::asio::io_context loop;
    boost::system::error_code error;
    const auto found =
        udp::resolver{loop}.resolve(place.host, std::to_string(place.port), udp::resolver::flags{}, error);
    if (error || found.empty()) {
        throw InputError(fmt::format("cannot find the host {}: {}", in_quotes(place.host), error.message()));
    }
    // A name such as localhost may have both kinds of address, and both ends must pick the same.
    const auto ipv4 = std::find_if(found.begin(), found.end(),
                                   [](const auto& entry) { return entry.endpoint().address().is_v4(); });
    return (ipv4 != found.end() ? ipv4 : found.begin())->endpoint();
}

}  // namespace emberline
