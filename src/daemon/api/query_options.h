#pragma once

#include <initializer_list>
#include <optional>
#include <span>

#include "core/base/types.h"
#include "daemon/http/exchange.h"

namespace emberline {

// A request's query, read strictly: a mistyped expiry or condition must not pass as none. Whatever is wrong
// throws InputError.
class QueryOptions {
public:
    QueryOptions(const HttpRequest& request, std::initializer_list<std::string_view> known);

    [[nodiscard]] std::optional<std::string> text(const std::string& name) const;
    [[nodiscard]] bool flag(const std::string& name) const;  // true, false, 1, 0, or the bare name
    [[nodiscard]] std::optional<std::uint64_t> whole_number(const std::string& name,
                                                            std::uint64_t least) const;
    [[nodiscard]] std::optional<Duration> seconds(const std::string& name, std::chrono::seconds most) const;
    [[nodiscard]] std::optional<std::size_t> choice(const std::string& name,
                                                    std::span<const std::string_view> words) const;
    [[nodiscard]] std::vector<NodeId> nodes(const std::string& name) const;  // separated by commas

private:
    [[noreturn]] void fail(const std::string& name, std::string_view wanted) const;

    std::map<std::string, std::string> values_;
    std::set<std::string> blank_;  // a script's unset variable must switch on nothing that has an effect
};

}  // namespace emberline
