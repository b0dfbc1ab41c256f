#include "daemon/api/guard.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/address.hpp>

#include "daemon/http/url.h"
#include "table/text.h"

namespace emberline {
namespace {

bool is_our_name(const std::string& host, const std::vector<std::string>& host_names) {
    boost::system::error_code not_an_address;
    boost::asio::ip::make_address(host, not_an_address);
    const auto matches = [&](const std::string& name) { return boost::iequals(name, host); };
    return !not_an_address || matches("localhost") || std::ranges::any_of(host_names, matches);
}

// Another site may point a name of its own at this node (DNS rebinding).
std::optional<HttpResponse> check_host(const HttpRequest& request,
                                       const std::vector<std::string>& host_names) {
    // Browsers always send a Host, so its absence is no danger.
    if (!request.host.empty() && !is_our_name(parse_url(request.host).host, host_names)) {
        return error_response(
            HttpStatus::forbidden, "other_host",
            fmt::format(
                "this node does not answer to the name {}; use its address, or start it with --host-name",
                in_quotes(request.host)));
    }
    return std::nullopt;
}

// A browser keeps a link's token to itself until the page has loaded, so a redirect exposes nothing.
HttpResponse demand_tls(const HttpRequest& request, bool is_for_page) {
    HttpResponse response =
        error_response(HttpStatus::forbidden, "tls_required",
                       "from another machine use https://, and trust the api-cert.pem of this node's bundle; "
                       "change any token that was sent without it");
    if (is_for_page && !request.host.empty()) {
        response.status = HttpStatus::redirect;
        response.location = "https://" + to_string(parse_url(request.host)) + request.path;
    }
    return response;
}

// Behind a proxy the page's origin is not the Host, so the page names it in a header. A browser sends that
// for another site only with this node's consent, which it never gives.
std::optional<HttpResponse> check_origin(const HttpRequest& request) {
    if (!request.origin.empty() &&
        !boost::iequals(request.origin, (request.has_tls ? "https://" : "http://") + request.host) &&
        request.origin != request.page_origin) {
        return error_response(HttpStatus::forbidden, "other_origin",
                              "only this node's own page may call it from a browser");
    }
    return std::nullopt;
}

std::optional<HttpResponse> check_token(const HttpRequest& request, const ApiTokens& tokens) {
    constexpr std::string_view scheme = "Bearer ";
    if (!boost::istarts_with(request.authorization, scheme)) {
        return error_response(
            HttpStatus::unauthorized, "no_token",
            "send the header 'Authorization: Bearer TOKEN', with the api-token of this node's bundle");
    }
    const std::string_view given = trimmed(std::string_view{request.authorization}.substr(scheme.size()));
    const auto is_given = [given](std::string_view token) {
        return !token.empty() && given.size() == token.size() &&
               CRYPTO_memcmp(given.data(), token.data(), token.size()) == 0;
    };
    if (is_given(tokens.full)) {
        return std::nullopt;
    }
    if (!is_given(tokens.read_only)) {
        return error_response(HttpStatus::unauthorized, "wrong_token", "that is not this node's token");
    }
    // Like a reading of the units, that asks the mesh and changes nothing.
    if (request.method != "GET" && request.path != "/v1/renew-evidence") {
        return error_response(HttpStatus::forbidden, "read_only",
                              "this token only reads; that needs the api-token");
    }
    return std::nullopt;
}

}  // namespace

bool is_read_only(const HttpRequest& request, const ApiTokens& tokens) {
    return check_token(request, {.full = tokens.full}).has_value();
}

std::optional<HttpResponse> guard_request(const HttpRequest& request,
                                          const std::vector<std::string>& host_names, const ApiTokens& tokens,
                                          std::span<const PageFile> page) {
    if (auto refusal = check_host(request, host_names)) {
        return refusal;
    }
    const auto file = std::ranges::find(page, request.path, &PageFile::path);
    if (request.is_exposed) {
        return demand_tls(request, file != page.end());
    }
    if (file != page.end()) {
        return request.method == "GET"
                   ? HttpResponse{.content_type = file->content_type, .body = std::string{file->content}}
                   : wrong_method_response(request.path, {"GET"});
    }
    if (auto refusal = check_origin(request)) {
        return refusal;
    }
    return check_token(request, tokens);
}

}  // namespace emberline
