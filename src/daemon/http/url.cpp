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
    const bool is_http = parsed && parsed->scheme_id() == boost::urls::scheme::http;
    const auto place =
        is_http ? parse_host_port(std::string{parsed->encoded_authority()}, http_port) : std::nullopt;
    if (!place) {
        throw InputError(fmt::format("'{}' is not an address such as http://127.0.0.1:7600", url));
    }
    return *place;
}

std::string url_encoded(std::string_view text) {
    return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace emberline
