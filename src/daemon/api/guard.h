// Who may use an API, and what anyone may fetch.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "daemon/http/exchange.h"

namespace emberline {

inline constexpr std::string_view html_type = "text/html; charset=utf-8";
inline constexpr std::string_view style_type = "text/css; charset=utf-8";
inline constexpr std::string_view script_type = "text/javascript; charset=utf-8";

// A page's files hold no data, and a browser cannot send a token for them.
struct PageFile {
    std::string_view path;
    std::string_view content_type;
    std::string_view content;
};

struct ApiTokens {
    std::string full;
    std::string read_only;  // empty for none
};

// Of a request that has been let through.
[[nodiscard]] bool is_read_only(const HttpRequest& request, const ApiTokens& tokens);

// Gives a refusal or one of the page's files; nothing if the request has a token for it, and may go on.
// Addresses, "localhost" and `host_names` are ours.
[[nodiscard]] std::optional<HttpResponse> guard_request(const HttpRequest& request,
                                                        const std::vector<std::string>& host_names,
                                                        const ApiTokens& tokens,
                                                        std::span<const PageFile> page);

}  // namespace emberline
