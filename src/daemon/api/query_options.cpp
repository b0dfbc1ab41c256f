#include "daemon/api/query_options.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>

#include "core/base/require.h"
#include "table/text.h"

namespace emberline {

QueryOptions::QueryOptions(const HttpRequest& request, std::initializer_list<std::string_view> known)
    : blank_(request.method == "GET" ? std::set<std::string>{} : request.blank_options) {
    for (const auto& [name, value] : request.query) {
        if (std::ranges::find(known, name) == known.end()) {
            throw InputError(
                fmt::format("unknown option {}; this request takes {}", in_quotes(name),
                            std::empty(known) ? "none" : fmt::to_string(fmt::join(known, ", "))));
        }
        if (!values_.emplace(name, value).second) {
            throw InputError(fmt::format("the option {} is given twice", name));
        }
    }
}

void QueryOptions::fail(const std::string& name, std::string_view wanted) const {
    throw InputError(fmt::format("{} must be {}, not {}", name, wanted, in_quotes(values_.at(name))));
}

std::optional<std::string> QueryOptions::text(const std::string& name) const {
    const auto found = values_.find(name);
    return found == values_.end() ? std::nullopt : std::optional{found->second};
}

bool QueryOptions::flag(const std::string& name) const {
    const std::string value = text(name).value_or("false");
    if (value == "false" || value == "0") {
        return false;
    }
    if (value != "true" && value != "1" && (!value.empty() || blank_.contains(name))) {
        fail(name, "true or false");
    }
    return true;
}

std::optional<std::uint64_t> QueryOptions::whole_number(const std::string& name, std::uint64_t least) const {
    const std::optional<std::string> value = text(name);
    if (!value) {
        return std::nullopt;
    }
    const auto number = parse_number<std::int64_t>(*value);  // signed, so that two can be added safely
    if (!number || std::cmp_less(*number, least)) {
        fail(name, fmt::format("a whole number from {} up", least));
    }
    return *number;
}

std::optional<Duration> QueryOptions::seconds(const std::string& name, std::chrono::seconds most) const {
    const std::optional<std::string> value = text(name);
    if (!value) {
        return std::nullopt;
    }
    const auto number = parse_number<double>(*value);
    if (!number || *number < 0 || *number > static_cast<double>(most.count())) {
        fail(name, fmt::format("a number of seconds up to {}", most.count()));
    }
    return std::chrono::ceil<Duration>(std::chrono::duration<double>{*number});
}

std::optional<std::size_t> QueryOptions::choice(const std::string& name,
                                                std::span<const std::string_view> words) const {
    const std::optional<std::string> value = text(name);
    if (!value) {
        return std::nullopt;
    }
    const auto found = std::ranges::find(words, *value);
    if (found == words.end()) {
        fail(name, fmt::format("one of {}", fmt::join(words, ", ")));
    }
    return found - words.begin();
}

std::vector<NodeId> QueryOptions::nodes(const std::string& name) const {
    std::vector<std::string> parts;
    if (const std::optional<std::string> value = text(name)) {
        boost::split(parts, *value, [](char letter) { return letter == ','; });
    }
    std::vector<NodeId> ids;
    for (const std::string& part : parts) {
        const auto id = parse_number<std::uint16_t>(trimmed(part));
        if (!id || *id == 0) {
            fail(name, "node ids from 1 to 65535, separated by commas");
        }
        ids.push_back(NodeId{*id});
    }
    return ids;
}

}  // namespace emberline
