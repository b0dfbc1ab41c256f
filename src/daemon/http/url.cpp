#include "daemon/http/url.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/url.hpp>

#include "core/base/require.h"

namespace emberline {

bool is_https(std::string_view url) {
    return boost::istarts_with(url, "https://");
}

HostPort parse_url(std::string_view url) {
    const std::uint16_t usual_port = is_https(url) ? 443 : 80;
    const std::string_view scheme = is_https(url) ? "https://" : "http://";
    const bool has_scheme = boost::istarts_with(url, scheme);
    const std::string_view rest = url.substr(has_scheme ? scheme.size() : 0);
    const auto place = has_scheme || url.find("://") == std::string_view::npos
                           ? parse_host_port(rest.substr(0, rest.find_first_of("/?#")), usual_port)
                           : std::nullopt;
    if (!place) {
        throw InputError(fmt::format("'{}' is not an address such as http://127.0.0.1:7600", url));
    }
    return *place;
}

std::string url_encoded(std::string_view text) {
    return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace emberline
