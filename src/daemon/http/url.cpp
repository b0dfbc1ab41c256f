#include "daemon/http/url.h"

#include <fmt/format.h>

#include <boost/url.hpp>

#include "core/base/require.h"

namespace emberline {

HostPort parse_url(std::string_view url) {
    constexpr std::uint16_t http_port = 80;
    const std::string whole =
        fmt::format("{}{}", url.find("://") == std::string_view::npos ? "http://" : "", url);
    const auto parsed = boost::urls::parse_uri(whole);
    if (!parsed || parsed->scheme_id() != boost::urls::scheme::http || parsed->encoded_host().empty() ||
        parsed->has_userinfo() ||
        (parsed->has_port() && parsed->port() != std::to_string(parsed->port_number()))) {
        throw InputError(fmt::format("'{}' is not an address such as http://127.0.0.1:7600", url));
    }
    return {parsed->host_address(), parsed->has_port() ? parsed->port_number() : http_port};
}

std::string to_string(const HostPort& place) {
    const bool is_ipv6 = place.host.find(':') != std::string::npos;
    return is_ipv6 ? fmt::format("[{}]:{}", place.host, place.port)
                   : fmt::format("{}:{}", place.host, place.port);
}

std::string url_encoded(std::string_view text) {
    return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace emberline
