#include "airlink/link/endpoint.h"

#include <fmt/core.h>

#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/io_context.hpp>

#include "core/base/require.h"
#include "table/text.h"

namespace emberline::airlink {

using boost::asio::ip::udp;

udp::endpoint resolve_udp(std::string_view host_and_port) {
    const std::size_t colon = host_and_port.rfind(':');
    const auto port = parse_number<std::uint16_t>(host_and_port.substr(colon + 1));
    if (colon == std::string_view::npos || colon == 0 || !port) {
        throw InputError(
            fmt::format("{} is not an address such as 127.0.0.1:7500", in_quotes(host_and_port)));
    }
    const std::string host =
        boost::algorithm::trim_copy_if(std::string{host_and_port.substr(0, colon)}, boost::is_any_of("[]"));
    boost::asio::io_context loop;
    boost::system::error_code error;
    const auto found =
        udp::resolver{loop}.resolve(host, std::to_string(*port), udp::resolver::flags{}, error);
    if (error || found.empty()) {
        throw InputError(fmt::format("cannot find the host {}: {}", in_quotes(host), error.message()));
    }
    // A name such as localhost may have both kinds of address, and both ends must pick the same.
    const auto ipv4 = std::find_if(found.begin(), found.end(),
                                   [](const auto& entry) { return entry.endpoint().address().is_v4(); });
    return (ipv4 != found.end() ? ipv4 : found.begin())->endpoint();
}

}  // namespace emberline::airlink
